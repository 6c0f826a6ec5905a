# K834: a forced strategy was refused while a compute node restarted

- **Found by** an independent tester (a model).
- **How it showed.** A `partitioned` query that fits three nodes was finally refused while one was down for 5 s.
- **Cause.** `Feasibility.check` divided the accumulator among the nodes that were live at that instant.
- **Fix.** It also counts the awaited nodes. The query then runs in passes, as it does if a node fails after its acceptance.
- **Cost.** None.
- **Tests.** `QueryLifecycleTest.forcedStrategyIsAcceptedWhileANodeThatItNeedsIsAwaited`.
