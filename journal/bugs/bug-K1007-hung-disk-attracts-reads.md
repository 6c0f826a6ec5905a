# K1007: reads move to a disk that hangs

- **Found by** a second reader (a model), in the code of the [moving reads](../moving-reads.md), before any release had it.
- **Cause.** A disk whose only request had hung had an empty queue, so it reported that it had passed every deadline.
- **Fix.** A disk with a stalled request has passed none (78e9e200).
- **Test.** `DiskSchedulerTest.hungDiskHasPassedNoDeadline`. The case was not run on real processes.
