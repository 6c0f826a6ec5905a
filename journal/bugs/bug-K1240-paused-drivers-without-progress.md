# K1240: ten pauses of its drivers' nodes failed a query that had not advanced between them

- **Found by** the project's own comparison of its documents: the guarantees tolerate pauses, and [K854](bug-K854-waits-and-retry-limits.md) had left this limit.
- **How it showed.** With fake nodes, the query failed as `insufficient_nodes` after ten pauses of 6 s. A query does not advance while it is planned, or in its first 10 s in a queue.
- **Cause.** `DriverSupervisor` counted each driver whose process survived, whether the driver alone had stalled or its whole node.
- **Fix.** A driver that had reported, and whose whole node was then silent, is a pause. Pauses do not count towards the limit of 10. From the tenth failed driver on, a pause suspends the query, and `CrashSuspects` decides whether it causes them.
- **Failed attempt.** K854's took every silent node for a pause, so a query behind a lasting one-way cut never ended. Such a node's drivers never report, so they still count. The first 1,000 simulated seeds pass.
- **Not covered.** A pause that begins between the choice of a node and the driver's first report counts, but it takes ten of those without any progress.
- **Cost.** A query that itself stalls whole nodes fails three drivers and three suspensions later.
- **Tests.** `CrashSuspectsTest.queryOutlivesAnyNumberOfPausedDriversThatDoNotAdvance` and `queryThatDoesNotAdvanceFailsIfNodesPauseOnlyWhileTheyDriveIt`.
- **Rerun.** On real processes, a query that waited for paused storage nodes outlived 16 pauses of 6 s of its driver's node, with one suspension, and then had the same values as without faults.
