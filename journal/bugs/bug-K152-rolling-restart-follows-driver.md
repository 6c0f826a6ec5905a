# K152: a rolling restart in the order of ids follows a query's driver

- **Found by** an independent tester (a model), from a lead of an earlier one.
- **How it showed.** A long query failed at the tenth restarted node.
- **Cause.** Among equally loaded nodes, a driver moved to the next id, which was the next to be restarted.
- **Fix.** A replacement is drawn at random among the equally loaded nodes.
- **Not covered.** The limit of ten failed drivers in a row remains (K36). In a rolling restart of n nodes, a driver now moves about ln n times.
- **Cost.** The new driver's node may not have planned a query recently.
- **Test.** `QueryLifecycleTest.queryOutlivesARollingRestartInTheOrderOfIds`.
- **Rerun.** The tester's script passes; the driver moved twice.

## Retest

An independent tester (a model): Only read the change, and found no defect.

An independent tester (a model): On 61d18a1, the fix held.
