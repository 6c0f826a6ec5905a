# K456: a swath that resembles a daily grid keeps its single time (fixed)

- **Found by** a developer (a model), while fixing K490. 835affc9 has it too.
- **How it showed.** A swath has a time at exactly midnight or noon, and a time of day or an undescribed `dtime` per pixel that is missing at a valid position. All readings get the single time.
- **Cause.** It has the dimensions, attributes and missing values of one day of a projected grid, whose step applies.
- **Fix.** None; `--time time_of_day` gives the right times.
- **Failed attempts.** Refusing the layout also refused the grids: [K490](bug-K490-projected-grid-with-time-of-day-refused.md).
- **Cost.** None.
- **Tests.** `tests/known_bugs/scripts/k456_swath_resembles_daily_grid.py`, expected to fail.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: a swath has no horizontal axis, so its time of day is an alternative. `AmbiguousFilesTest` replaces the script.
