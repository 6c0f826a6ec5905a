# K104: a burst of masked queries exhausts the heap

- **Found by** an independent tester (a model); cases `limits/08` and `review/02`.
- **How it showed.** A burst of 80 to 200 queries with detailed masks ended every compute node with `OutOfMemoryError`.
- **Cause.** A reservation counted only accumulators. Each node's copy of a query's text, rings and `MaskIndex` was in no budget, nor were its idle
  scanners, its tables per slice and the objects of its blocks.
- **Fix.** The reservation has a term for these (`SessionMemory`, `CostModel`), so the leader queues what does not fit. A node reserves before it
  parses the query. Idle scanners are held weakly. If a forced strategy fills a node, the term is cut to what is left; that query then runs alone
  there.
- **Cost.** A query reserves at least 64 KiB more on each node, and up to about 9 MiB more with the largest mask. `OpenQueryRequest` has two new
  fields.
- **Test.** `PlannerTest.reservesMemoryForAMasksIndexOnEachNode`.
- **Rerun.** `limits/08` and `review/02` pass.

## Retest

An independent tester (a model): On c6c5247, the original case passed. Over K101 to K106, 380 random masks and 39 sums, means and variances were exact, and bursts of up to 150 queries ended no node.
