# K216: a resent read kept a task on a node whose disk hung

- **Found by** an independent tester (a model), as a regression of the resend of [K41](bug-K41-unexplained-stalls.md).
- **How it showed.** File reads hung on one of three compute nodes. A small query's recomputation stayed on that node, and the download waited for
  over 150 s.
- **Cause.** A read of a pack blocked the node's only bulk I/O thread, which also runs the timeouts of its tile reads. Only `Peers` could then end
  those, and it ends only the calls that have an alternative. Once the first replica had stalled, the hedge at the second was resent as a call
  without an alternative. That call never ended, so the task never failed, and the driver never tried another node.
- **Fix.** A resend fails on a stall if the original request does.
- **Cost.** None measured.
- **Test.** `ReplicaReaderTest.resendDoesNotDelayTheFailureIfBothReplicasStall`. In the tester's script, the node is evicted and the result is exact
  after 27 s, as before the regression.
- **Not changed.** A request that has no alternative when it is first sent; see [K316](bug-K316-last-replica-read-without-timeout.md).

## Retest

An independent tester (a model): On bdb5c62f, a query under hung reads was exact after 28 s.
