# K502: one row of one step of a projected grid is refused (fixed)

- **Found by** an independent tester (a model), on c5b43c87. 835affc9 accepts the file; the refusal comes from the fix of K407.
- **How it showed.** `isel(time=1, y=2)` of a grid with an incomplete `time_of_day` per cell is refused as ambiguous.
- **Cause.** The subset has the layout of a track with a projection, whose time of day applies.
- **Fix.** None, since accepting it would give such a track its single time. The message names `--time /time`.
- **Failed attempts.** None.
- **Cost.** A rerun with the new option needs `--replace`.
- **Tests.** `tests/known_bugs/scripts/k502_row_of_projected_grid.py`, expected to fail.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. A row with its axis is read at its step. Without the axis it equals a track, and stays refused. `AmbiguousFilesTest` replaces the script.
