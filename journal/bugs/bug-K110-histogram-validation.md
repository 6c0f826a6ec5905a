# K110: checking a query of many histograms blocks the leader's event loop

- **Found by** an independent tester (a model).
- **How it showed.** 60 submissions of 64 histograms with 65,536 bins each delayed another user's query by 87 s.
- **Cause.** The leader builds the accumulator layout to size it, and each histogram searched for its float32 formula with a bisection per bin.
- **Fix.** The worker that first needs the formula searches for it (`LazyFloat32Bins`).
- **Cost.** One volatile read per batch.
- **Test.** `LayoutCostTest`, which bounds the thread's CPU time.
- **Rerun.** `review/04` passes.

## Retest

An independent tester (a model): On 4d34641, the original case was rerun: a small query was accepted at once beside 60 histogram queries.
