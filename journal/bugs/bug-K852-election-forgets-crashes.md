# K852: a query that gets nodes killed can be retried without bound (open)

- **Found by** the project's own review of its code and documents.
- **How it shows.** With an election after every third kill, a query was still running after 30 kills of its executors.
- **Cause.** `CrashSuspects` keeps its counts in the leader's memory. It also ignores a query that ends its driver's node before its first grant; see [K310](bug-K310-query-makes-nodes-exit.md).
- **Proposed fix.** Record the incidents in the query's record.
- **Test.** `KilledExecutorTest.queryThatGetsItsExecutorsKilledEndsDespiteElections` is expected to fail.
