# K852: a query that got nodes killed was retried without bound

- **Found by** the project's own review of its code and documents.
- **How it showed.** With an election after every third kill, a query was still running after 30 kills of its executors. One that killed its drivers' nodes while it was planned was still running after 40, without any election.
- **Cause.** `CrashSuspects` and `MemoryFailures` kept their counts in the leader's memory, and the first ignored a query without a grant; see [K310](bug-K310-query-makes-nodes-exit.md).
- **Fix.**
  - From feature level 7 the query's record has its incidents, its suspension and its greatest progress, in running time. A new leader continues from them.
  - A process that restarts before the new leader has heard it counts against the queries of the previous term, since nobody knows which were on it.
  - A query without a grant is a suspect unless it is queued. While a query is suspended it gets no new driver, and a driver without a plan is stopped, because only one with a plan can yield.
  - For the length of a suspension after it, only a finished slice clears a query.
- **Failed attempt.** With the record alone, the simulated query still survived 30 kills. Reports sample the progress every 400 ms, so a report of 0.68 after one of 0.67 cleared it. The last item above is the answer.
  That attempt also showed [K1040](bug-K1040-verdict-lost-to-replacement.md).
- **Cost.** One small commit per incident and affected query. A query whose drivers' nodes crash four times while it is planned can be suspended for 15 s or more.
- **Limits.** A recomputation's incidents are not recorded: each leader starts one only on demand. Nor are stalled drivers, which end no node. No test uses real processes or the kernel's out-of-memory killer.
- **Tests.** `CrashSuspectsTest`, and `KilledExecutorTest.queryThatGetsItsExecutorsKilledEndsDespiteElections`.
  `QueryLifecycleTest.queryOutlivesAnyNumberOfCrashedDrivers` and `MixedNodeSizesTest.driverReturnsToTheLargeNodeAfterEachRestart` killed exactly the node that was planning the query, every time, which is this bug's pattern.
  Their queries are now queued, and their assertions are unchanged.
