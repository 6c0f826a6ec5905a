# K361: a hung disk left the write of a slice pack without a timeout

- **Found by** an independent tester (a model).
- **How it showed.** `pwrite` and `sendfile` hung on one of three compute nodes. A query was still `running` after 150 s.
- **Cause.** The write to the last target had only the transport's timeout, which runs on the blocked bulk thread.
- **Fix.** `Peers` also fails the write on the event loop, after about 32 s per started 4 MiB.
- **Cost.** The query no longer waits for the disk.
- **Test.** `PeersTest.writeToTheLastTargetTimesOutWhileTheBulkThreadIsBlocked`.
- **Second fix.** With the timeout alone, the query failed with `insufficient_nodes` after 93 s. Before a slice's failures end the query, the driver now evicts
  the failed nodes once, as for a task. Two reruns succeeded after 94 and 120 s. Its test is `FaultyNodeTest.queryLeavesTheNodeWhosePackWritesTimeOut`.

## One timeout per slice

- **How it showed.** With one compute node, the query stayed `running` for minutes. It failed 157 s after the hang on a grid of 1°, and after 347 and 407 s on one of 0.1°.
  For the latter, the bulk thread was blocked in `writev` once a `pwrite` hung, to fix the timing.
- **Cause.** The limit counted per slice, and needed two retries. An owner finishes only as many slices at once as its buffers hold, so each retry
  queued behind a timeout of 35 s for every other slice.
- **Fix.** The driver also counts per owner. It evicts one that has stored no pack between two failures that are over 30 s apart, if each attempt took over 30 s and
  its own disk failed. The second time, the query goes on without the node, or fails as `insufficient_nodes` if no other is usable.
- **Cost.** A query with many slices no longer outlasts a hang of over two minutes on the only compute node.
- **Tests.** `FaultyNodeTest.queryFailsWithoutATimeoutPerSliceIfTheOnlyNodeCannotStorePacks` and the two after it.
- **Rerun.** On the grid of 0.1°, the query failed after 129 and 136 s. The error is `data_unavailable`, as before, because the blocked thread also fails the node's reads.
  With three compute nodes, a query on a grid of 0.3° succeeded after 79 s.

## Retest

An independent tester (a model): On cd603f6c, before the second fix, the query failed as `insufficient_nodes` in 3 of 3 runs.

An independent tester (a model): On f7ba2a0f, the query succeeded after 117 s with three compute nodes. With one, in a single run, it was still `running` after 150 s, and failed when the disk returned.

An independent tester (a model): On 8b9869ab, with one compute node and disks that hung for 80 to 260 s, each query succeeded once they returned. The final error was not reached.
