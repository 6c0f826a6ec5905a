# K856: a running compaction task waited for its node's hung disk

- **Found by** an independent tester (a model).
- **How it showed.** `kelvin dataset compact` waited for the whole of a freeze of 106 s. Since [K831](bug-K831-hung-compute-disk.md), the node gets no further task.
- **Cause.** The task's spool is on that disk, and the leader moved a running task only after 5 minutes without progress.
- **Fix.** The limit is 15 s while the node reports a stalled disk, unless most compute nodes are degraded.
- **Cost.** A task on a disk that is merely that slow loses its work, and one of its five attempts.
- **Test.** `CompactionTest.movesATaskFromANodeWhoseDiskStalls`, with fake nodes. The frozen file system was not tried again.
