# K231: a smaller compute node fails accepted queries with large plans

- **Found by** an independent tester (a model).
- **How it showed.** Two compute nodes of 256 MiB run a query whose plan takes 12 MB, and a node of 8 MiB joins. After one crash of the driver, the query
  fails as `refused`. If it has succeeded and its result's files are lost, downloads get `data_unavailable` until the small node is stopped.
- **Cause.** `Planner` checked a plan's size against the smallest compute node, whichever node drove, and also for the shape of an earlier driver.
  [K213](bug-K213-smaller-node-joins.md) changed only the admission of accumulators.
- **Fix.** A plan with an earlier driver's shape is checked against the largest node and the driver's own. A driver whose node is too small stops without an error
  if a larger node is available, and the leader replaces it. The leader does not know a plan's size, so after two failed drivers it prefers the largest node that it has not tried.
- **Unchanged.** A query's first plan must fit every compute node, and a forced strategy needs room for one slice on each.
- **Failed attempts.** None.
- **Cost.** A driver on a node that is too small delays the query by the leader's silence timeout: 2 s for the first, and 4 s for the second.
- **Tests.** `PlanSizeTest.acceptedQueryIsPlannedAgainAfterASmallerNodeJoins`, `DriverServiceTest.nodeThatCannotHoldAnEarlierPlanFailsTheQueryOnlyIfNoNodeIsLarger`,
  `QueryLifecycleTest.driverMovesToTheLargestNodeAfterTwoFailures`.
- **Rerun.** With the tester's script, the running query succeeds, and the lost slice is recomputed with the same hash.

## Retest

An independent tester (a model): On 6be770c5, the lost slice was recomputed, and five kinds of query gave identical bytes on mixed nodes. Restarts led to [K236](bug-K236-only-small-node-is-live.md).
