# K715: a coordinator that cannot store its vote never stands again

- **Found by** an independent tester (a model).
- **How it showed.** A follower's disk was full for 5 s during an election, and the cluster had no leader afterwards.
- **Cause.** Ratis 3.3.1 raises the term and then writes it. If that fails, a candidate's thread ends, and a follower keeps the term in memory.
- **Fix.** Twice a second `TermMonitor` compares the member's term with the stored one. While they differ it syncs a file on the same disk, and the member stops if that fails, or
  has succeeded ten times. A plain timeout was rejected: it would also stop a member whose fsync is slow.
- **Wrong guess.** The first version stopped at any difference, under a monitor that Ratis holds for a follower's write but not for a candidate's. A healthy candidate therefore
  exited if a check fell into its fsync. An independent tester (a model) and three test runs found that.
- **Tests.** `DivergenceTest.memberThatCannotStoreItsTermStops`, `TermMonitorTest`.
