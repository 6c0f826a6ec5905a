# K316: a hung disk left reads of a tile's only replica without a timeout

- **Found by** a developer (a model), as a lead in [K216](bug-K216-resend-outlives-a-stall.md). Another reproduced it on real processes.
- **How it showed.** `sendfile` hung on the only compute node, and one of two storage nodes was dead. A query was still `running` after 170 s, and succeeded when the disk returned.
- **Promise.** P4 of the guarantees: "A query that cannot finish fails with an explicit error".
- **Cause.** The transport runs a bulk call's timeout on a bulk thread, which the `sendfile` of a slice pack had blocked. `Peers` ended only calls with an alternative.
- **Fix.** `Peers` has a timeout of its own, of 31 s on the event loop, for tile reads and for the calls between executors. After it, further calls to a stalled peer fail within seconds, as after the transport's timeout.
- **Failed attempt.** With the timeout alone, each read took 31 s, and the query still ran after 170 s.
- **Cost.** The query fails instead of waiting for the disk.
- **Test.** `ReplicaReaderTest.readOfTheLastReplicaTimesOutWhileTheBulkThreadIsBlocked`.
- **Rerun.** The query failed with `data_unavailable` after 72 s, and the next one succeeded once the disk had returned.
- **Not changed.** The error names the tiles, not the compute node. By the code, the write of a slice pack to its last target still has no timeout while that thread is blocked.

## Retest

An independent tester (a model): On 8f3705ca, a query succeeded in 32 s with one of three compute nodes hung and a storage node dead. K361 is the case of a write. The original case was not rerun.
