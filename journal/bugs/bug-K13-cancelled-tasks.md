# K13: a cancelled query's tasks go on

- **Found by** an earlier independent check (a model).
- **How it showed.** After a query with a mask of 1,440 north-south strips was cancelled, the next query took 17 s instead of 0.2.
- **Cause.** A running scan or finish never checked whether its query had ended. Edges were indexed only by latitude, so each reading tested every
  strip.
- **Fix.** Once a query's account is closed, its scans stop at the next chunk, and its merges and finishes at their next step. A session that a new
  driver replaces does not stop them, because that driver adopts the partials. `EdgeIndex` is the grid that
  [polygon-masks.md](../polygon-masks.md) describes; it computes the same crossings, so results do not change.
- **Failed attempts.** That grid had no bound on its entries if its cells were smaller than the margin around an edge. Its axes are now halved until
  the entries fit.
- **Cost.** Thousands of long diagonal edges remain slow, since no grid of bounded size separates them. Such a scan reports progress after each page,
  and can be cancelled.
- **Test.** `TaskMemoryTest.scanOfAnEndedQueryDecodesNothing`; `MaskIndexTest` compares the index with the plain ray test.
- **Rerun.** With 2,880 strips, the next query took 0.5 s instead of 0.3.

## Retest

An independent tester (a model): On c6c5247, the fix held.
