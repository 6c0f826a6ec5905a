# K854: three documented limits that make a query wait or fail (open)

- **Found by** the project's own review of its code and documents.
- **How it shows.** A network fault between the leader and under half of the nodes causes no election. Readers of a lost slice wait without limit while every node that can hold its plan is dead or draining.
  A query fails after 10 stalled drivers in a row, or after 100 that advance.
- **Cause.** Each is a deliberate bound, of `ConnectivityMonitor`, `SliceRecovery` and `DriverSupervisor`.

## A node that only the followers reach (fixed)

- **Fix.** Every 15 s, `DeadNodeMonitor` has the followers ping up to 16 dead nodes. The leader resigns if it misses one at two checks, and a follower reaches that and every live node.
  While each coordinator misses some node, none resigns, so leaders do not take turns.
- **Failed attempt.** Without a last ping by the leader, a cut that ended during the check caused an election, in `oneWayBlocksThatNoFollowerAvoidsCauseNoElection`.
- **Cost.** One election for one node. The node is dead for 15 to 35 s first, so its repair starts. A node whose heartbeats arrive, and that the leader cannot call, still causes none.
- **Tests.** `ConnectivityTest.nodeThatOnlyTheFollowersReachBecomesLiveAgain` and `coordinatorsThatEachMissOneNodeCauseNoElection`. `leaderThatCannotCallOneNodeResigns` shows the rest, and is expected to fail.

## The limits of queries

Two are fixed; their expected-failure tests are replaced. The limit of 10 drivers without any progress stays, but [pauses do not count](bug-K1240-paused-drivers-without-progress.md).

| Limit | Fix | Test |
|---|---|---|
| 100 pauses of its drivers' nodes failed a query | If the last stalled driver's whole node was silent, `CrashSuspects` suspends the query instead. Any compute node's silence during the suspension clears it. It fails only if the pauses stop in three suspensions and return after each | `CrashSuspectsTest.queryOutlivesAnyNumberOfPausedDriversThatAdvance`, `queryFailsIfNodesPauseOnlyWhileTheyDriveIt` |
| Readers waited without limit for a large node | Once consecutive recomputations have lacked nodes for the outage timeout, and at least 10 minutes, readers get `data_unavailable` with the nodes' names. A later read tries again | `MixedNodeSizesTest.readerDoesNotWaitForeverForTheLargeNode` |

- **Failed attempt.** The same trial after 10 drivers without progress. In 6 of 1,000 simulated seeds, queries then never ended. In the traced one, a lasting one-way cut made the only node's heartbeats late again and again, which cleared each suspension.
- **Rejected.** No limit on stalled drivers: one that falls silent while its node sends heartbeats is the query's own doing, and would be retried for ever. The expected-failure test asked for that, with the workload for which
  `queryOutlives99StalledDriversThatAdvanceBelowItsGreatestProgress` requires the opposite. Counting every pause as a crash would fail queries on starved hosts after 7 pauses instead of 100.
  Failing readers within 100 s, as the other test asked, would fail downloads in a rolling restart ([K444](bug-K444-download-waits-without-reason.md)).
- **Cost.** A drain of the only large node that lasts over 10 minutes fails the downloads that need it. An election restarts that time.
