# K39: simulation liveness

- **Found by** the project's own measurements.
- **How it showed.** About one simulation seed in 10,000 once failed on liveness, and a run of 100,000 had not been repeated.
- **Cause.** Not established, and it did not recur.
- **Runs.** Seeds 0 to 99,999 ran twice. Each run had one failure, an explicit error within the tolerated faults, and none on liveness.

  | Commit | Faults | Failing seed | Bug |
  |---|---|---|---|
  | c59ad42c | 473,083 | 46168 | K213; the seed passes with that fix applied to the commit |
  | bdb5c62f | 475,169 | 73524 | [K229](bug-K229-lost-inventory-request.md) |

- **Test.** `SimulationTest`, with `-Dkelvin.seed_count=100000`.
