# K973: a copy of an old run with another scalar coordinate is accepted

- **Found by** a test of `same_values`.
- **How it shows.** A dataset has 40 runs with the same positions and times, which `expver` tells apart. A copy of the oldest with a new `expver` is accepted without a warning, so all its readings
  count twice. `dataset check` does not list it. Among 20 runs it is a `conflict`.
- **Cause.** `CandidateSearch.selectCandidates` reads only the newest 32 of such runs, so that the ingest of an ensemble is not quadratic.
- **Fix.** All runs are [screened](../reading-index.md) by cached ranges and samples of their values, from feature level 7. So are the forecasts beyond the 4 most similar.
- **Rejected.** One hash of a run's values: it misses a copy that is masked, cropped or has a few changed values.
- **Tests.** `ScreenedSearchTest` and `TileScreeningTest`. On real processes, a copy of the oldest of 80 runs was accepted before, and is a conflict now, which `dataset check` lists too.
