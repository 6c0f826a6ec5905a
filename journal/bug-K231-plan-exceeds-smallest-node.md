# K231: a smaller compute node fails accepted queries with large plans (open)

- **Found by** an independent tester (a model).
- **How it shows.** Two compute nodes of 256 MiB run a query whose plan takes 12 MB, and a node of 8 MiB joins. After one crash of the driver, the query
  fails as `refused`. If it has succeeded and its result's files are lost, downloads get `data_unavailable` until the small node is stopped.
- **Cause.** `Planner` checks a plan's size against the smallest compute node, whichever node drives, and also for the shape of an earlier driver.
  [K213](bug-K213-smaller-node-joins.md) changed only the admission of accumulators.
- **Fix.** None has been tried. Checking against the driver's own node would not suffice: the leader does not know a plan's size, and can choose the small node.
- **Test.** `PlanSizeTest.acceptedQueryIsPlannedAgainAfterASmallerNodeJoins`, which is expected to fail.
