# K821: Operations exceed 180 s across two power losses on a starved host (open)

- **Found by.** The full suite, in two of two runs of `lose_power_during_compaction` on four cores that it shared with another job.
- **How it shows.** Two queries in passes and a compaction had not ended after 180 s. No result was wrong, and no tile was lost.
- **Observed.** The 11 nodes and 12 query clients had 1.9 cores on average. The first queries took 30 s, and after each restart none ended for about 40 s.
  The queries in passes recomputed lost slices after each restart, and then waited for memory. The last batch of 5.5 MB took 57 s.
  On six cores of a busy machine the longest query took 49 s, and the longest compaction 62 s.
  In a later run the second restart took 36 s. A write that had committed just before it got no reply within the client's 60 s, and failed with `timeout`.
- **Cause.** The cores are saturated, and 41% of their time goes to warming up the 33 JVMs that the scenario starts. It reproduced in two of two runs on two cores. In the second, a sample of all threads summed to 486 CPU-s in 285 s, including the idle wait for the final cleanup:

  | Threads | CPU-s |
  |---|---|
  | The JIT compilers of the nodes and the command line | 143 |
  | The JVMs' main threads, which start them | 56 |
  | The compute nodes' workers, query loops and disk threads | 101 |
  | Compaction's workers, for an operation that was abandoned after 180 s | 6 |
  | Networking, the nodes' loops, collections, the harness and the rest | 180 |

  Each power loss also discards the running queries' work, and all slices. A query of this kind takes 0.9 s once the cluster is warm and idle. No wait beside an idle core was found.
- **Not fixed.** `kelvin node` has no AOT cache, and the low compile thresholds are what makes a new cluster fast on enough cores. No change to either was tried.
- **Rejected.** Only giving the scenario more cores. A second reader (a model) objected that this can hide starvation.
- **Tests.** `known_bugs/test_starved_restarts.py` runs the scenario on shared cores, where timeouts are an expected failure and any other violation is a failure.
  A put or deletion that timed out may have committed, and may have been overwritten since. `faults/timeouts.py` searches for outcomes of all such writes, at versions that no other write has,
  with which the unchanged checker reports nothing else. It accepted 50 of 50 real histories in which 8 random writes were turned into timeouts; `faults/test_timeouts.py` has the losses and wrong values that it rejects.
  `scenarios/lose_power_during_compaction` runs it on six cores, and tolerates nothing.
