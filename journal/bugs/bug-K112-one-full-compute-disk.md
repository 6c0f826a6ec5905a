# K112: one full compute disk fails percentile queries of over 90 s

- **Found by** an independent tester (a model).
- **How it showed.** The query failed with `disk_full` after about 90 s, although two nodes had space.
- **Cause.** The evicted node rejoined after 2, 4, 8, 16 and 32 s, and its sixth failure ended the query.
- **Fix.** After its second disk fault, a node rejoins only if no other node is usable, or if the only participant fails too. The limit
  remains for the case that every disk is full.
- **Rejected.** Excluding the node for good: it may be the last one left, and have space again.
- **Cost.** A node whose disk has recovered stays out of that query.
- **Test.** The directed scenario `MemoryScenarios.fillOneDiskDuringLongQuery`, which fails under 10 of 10 seeds without the fix.
- **Rerun.** `history/03` passes.

## Retest

An independent tester (a model): Only read the change, and removed one node's spill directory during a percentile query on 4d34641; that node was evicted and the result was identical. A full disk under a long query was not tried.

An independent tester (a model): On 61d18a1, the fix held for a query that ran alone.
