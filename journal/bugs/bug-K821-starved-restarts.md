# K821: Operations exceed 180 s across two power losses on a starved host (open)

- **Found by.** The full suite, in two of two runs of `lose_power_during_compaction` on four cores that it shared with another job.
- **How it shows.** Two queries in passes and a compaction had not ended after 180 s. No result was wrong, and no tile was lost.
- **Observed.** The 11 nodes and 12 query clients had 1.9 cores on average. The first queries took 30 s, and after each restart none ended for about 40 s.
  The queries in passes recomputed lost slices after each restart, and then waited for memory. The last batch of 5.5 MB took 57 s.
  On six cores of a busy machine the longest query took 49 s, and the longest compaction 62 s.
  In a later run the second restart took 36 s. A write that had committed just before it got no reply within the client's 60 s, and failed with `timeout`.
- **Cause.** Not established. The scenario cuts the power when the compaction advances, which it does slowly under queries, so both losses fall within the first operations.
  Whether waits for memory add to the lack of CPU is unknown, and 0.6.0 was not compared.
- **Rejected.** Only giving the scenario more cores. A second reader (a model) objected that this can hide starvation.
- **Tests.** `known_bugs/test_starved_restarts.py` runs the scenario on shared cores, where timeouts are an expected failure and any other violation is a failure.
  A put that timed out counts as committed if the final listing has a version of its tile that no other write has. A second reader (a model) rejected a looser rule, and proposed this one.
  `scenarios/lose_power_during_compaction` runs it on six cores, and tolerates nothing.
