# K854: three documented limits that make a query wait or fail (open)

- **Found by** the project's own review of its code and documents.
- **How it shows.** A network fault between the leader and under half of the nodes causes no election. Readers of a lost slice wait without limit while every node that can hold its plan is dead or draining.
  A query fails after 10 stalled drivers in a row, or after 100 that advance.
- **Cause.** Each is a deliberate bound, of `ConnectivityMonitor`, `SliceRecovery` and `DriverSupervisor`.
- **Proposed fix.** None yet; each alternative causes needless elections, failures or endless retries.
- **Tests.** `ConnectivityTest.nodeThatOnlyTheFollowersReachStaysLive`, `MixedNodeSizesTest.readerDoesNotWaitForeverForTheLargeNode` and
  `QueryLifecycleTest.queryOutlivesAnyNumberOfStalledDriversThatAdvance` are expected to fail.
