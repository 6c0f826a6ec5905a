# K105: a query of rare variables exhausts direct memory

- **Found by** an independent tester (a model); case `answers/01`.
- **How it showed.** A query of 64 variables that few tiles have ended one compute node after another.
- **Cause.** Tasks are sized by the dataset's mean bytes per reading, and an idle `BufferPool` granted any size. Scanners and decoders were not
  charged at all.
- **Fix.** A job charges its exact input, its contributions, and its scanners and decoders beyond 2 MiB. A task that exceeds the pool is read and
  scanned in parts (`MultipartScan`). A later part can be unreadable, so no part changes a partial: the node's own readings become a contribution to
  itself, which is applied whole or not at all. A query of so many variables that one chunk can exceed the buffers reserves the difference with its
  accumulators.
- **Cost.** A node scans one such task at a time, on one core, and does not read ahead. Queries of dozens of variables run fewer tasks at once on
  small nodes.
- **Test.** `TaskMemoryTest.taskWhoseInputExceedsThePoolIsScannedInParts` and `unreadableLaterPartLeavesNoPartial`.
- **Rerun.** `answers/01` passes.

## Retest

An independent tester (a model): On c6c5247, the original case passed. Over K101 to K106, 380 random masks and 39 sums, means and variances were exact, and bursts of up to 150 queries ended no node.
