# K854: three documented limits that make a query wait or fail (open)

- **Found by** the project's own review of its code and documents.
- **How it shows.** A network fault between the leader and under half of the nodes causes no election. Readers of a lost slice wait without limit while every node that can hold its plan is dead or draining.
  A query fails after 10 stalled drivers in a row, or after 100 that advance.
- **Cause.** Each is a deliberate bound, of `ConnectivityMonitor`, `SliceRecovery` and `DriverSupervisor`.
- **Proposed fix.** None yet; each alternative causes needless elections, failures or endless retries.
- **Tests.** `MixedNodeSizesTest.readerDoesNotWaitForeverForTheLargeNode` and
  `QueryLifecycleTest.queryOutlivesAnyNumberOfStalledDriversThatAdvance` are expected to fail.

## A node that only the followers reach (fixed)

- **Fix.** Every 15 s, `DeadNodeMonitor` has the followers ping up to 16 dead nodes. The leader resigns if it misses one at two checks, and a follower reaches that and every live node.
  While each coordinator misses some node, none resigns, so leaders do not take turns.
- **Failed attempt.** Without a last ping by the leader, a cut that ended during the check caused an election, in `oneWayBlocksThatNoFollowerAvoidsCauseNoElection`.
- **Cost.** One election for one node. The node is dead for 15 to 35 s first, so its repair starts. A node whose heartbeats arrive, and that the leader cannot call, still causes none.
- **Tests.** `ConnectivityTest.nodeThatOnlyTheFollowersReachBecomesLiveAgain` and `coordinatorsThatEachMissOneNodeCauseNoElection`.
