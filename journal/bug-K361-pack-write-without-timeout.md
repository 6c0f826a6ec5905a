# K361: a hung disk left the write of a slice pack without a timeout

- **Found by** an independent tester (a model).
- **How it showed.** `pwrite` and `sendfile` hung on one of three compute nodes. A query was still `running` after 150 s.
- **Cause.** The write to the last target had only the transport's timeout, which runs on the blocked bulk thread.
- **Fix.** `Peers` also fails the write on the event loop, after about 32 s per started 4 MiB.
- **Cost.** The query no longer waits for the disk.
- **Test.** `PeersTest.writeToTheLastTargetTimesOutWhileTheBulkThreadIsBlocked`.
- **Second fix.** With the timeout alone, the query failed with `insufficient_nodes` after 93 s. Before a slice's failures end the query, the driver now evicts
  the failed nodes once, as for a task. Two reruns succeeded after 94 and 120 s. Its test is `FaultyNodeTest.queryLeavesTheNodeWhosePackWritesTimeOut`.

## Retest

An independent tester (a model): On cd603f6c, before the second fix, the query failed as `insufficient_nodes` in 3 of 3 runs.

An independent tester (a model): On f7ba2a0f, the query succeeded after 117 s with three compute nodes. With one, in a single run, it was still `running` after 150 s, and failed when the disk returned. That case is open, and has no test in CI.
