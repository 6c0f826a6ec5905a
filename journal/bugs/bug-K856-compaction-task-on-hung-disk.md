# K856: a running compaction task waits for its node's hung disk (open)

- **Found by** an independent tester (a model).
- **How it shows.** `kelvin dataset compact` waited for the whole of a freeze of 106 s. Since [K831](bug-K831-hung-compute-disk.md), the node gets no further task.
- **Cause.** The task's spool is on that disk, and the leader does not move a running task when its node reports a stalled disk.
- **Proposed fix.** Move it then.
- **Test.** None yet.
