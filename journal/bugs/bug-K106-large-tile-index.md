# K106: a large tile index exhausts the heap

- **Found by** an independent tester (a model); case `answers/02`.
- **How it showed.** A tile of 87,600 chunks, whose index has 15 MB, ended every compute node of 8 cores.
- **Cause.** Each job read its own copy of each index, outside every pool.
- **Fix.** A job reserves its indexes and chunk plans from a pool before it reads them, and the index cache yields to that pool. Jobs share one read,
  one copy and one charge of an index of 64 KiB or more. A task whose indexes exceed the pool loads them in groups (`MultipartScan`). If one index
  exceeds the buffers of a small node, the task borrows free accumulator memory, and waits up to 120 s for other queries to free it. Otherwise the
  query is `refused`, with the needed and available bytes.
- **Cost.** Tiles with indexes of several MB allow fewer jobs at once. The refusal comes when the task starts, not at submission, and the query's
  status does not show the wait.
- **Test.** `TaskMemoryTest`: `jobsShareOneReadOfALargeIndex`, `indexesOfOneTaskAreLoadedInGroups`,
  `indexBeyondTheBuffersWaitsForAnotherQuerysMemory`, `indexThatCanNeverFitIsRefusedUnread`.
- **Rerun.** `answers/02` passes.

## Retest

An independent tester (a model): On c6c5247, the original case passed. Over K101 to K106, 380 random masks and 39 sums, means and variances were exact, and bursts of up to 150 queries ended no node.
