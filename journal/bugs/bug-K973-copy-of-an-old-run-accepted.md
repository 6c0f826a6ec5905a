# K973: a copy of an old run with another scalar coordinate is accepted (open)

- **Found by** a test of `same_values`.
- **How it shows.** A dataset has 40 runs with the same positions and times, which `expver` tells apart. A copy of the oldest with a new `expver` is accepted without a warning, so all its readings
  count twice. `dataset check` does not list it. Among 20 runs it is a `conflict`.
- **Cause.** `CandidateSearch.selectCandidates` reads only the newest 32 of such runs, so that the ingest of an ensemble is not quadratic.
- **Proposed fix.** Index the runs by a hash of their values.
- **Test.** `CandidateSearchTest.oldestOfManyRunsWithEqualPositionsIsRead` is expected to fail.
