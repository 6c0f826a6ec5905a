# K504: a scalar step of stations with a `date` is refused (fixed)

- **Found by** an independent tester (a model), on c5b43c87. 835affc9 accepts the file; the refusal comes from the fix of K412.
- **How it showed.** With a `date` of installation per station, `isel(time=1)` is refused as ambiguous.
- **Cause.** The subset has the layout of points with their own dates beside a reference time.
- **Fix.** None, since accepting it would ignore those dates. The message names `--time /time`.
- **Failed attempts.** None.
- **Cost.** A rerun with the new option needs `--replace`.
- **Tests.** `tests/known_bugs/scripts/k504_scalar_step_of_stations.py`, expected to fail.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Read: the word `installation` exempts the date. `AmbiguousFilesTest` replaces the script.
