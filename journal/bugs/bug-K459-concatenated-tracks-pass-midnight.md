# K459: concatenated tracks of several dates miss midnight (fixed)

- **Found by** a developer (a model), while fixing K500.
- **How it showed.** Two tracks with a scalar `date` each pass midnight. `xarray.concat` repeats each date per reading, and with `--time hour_utc`, which the refusal suggests, the readings after midnight are a day early.
- **Cause.** Varying dates per reading are taken as exact, and the file equals unordered readings of those dates.
- **Fix.** None; ingest the tracks separately.
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `tests/known_bugs/scripts/k459_concatenated_tracks.py`, expected to fail.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: the rollover modes disagree; `rollover:on_decrease` restarts at each date. `AmbiguousFilesTest` replaces the script.
