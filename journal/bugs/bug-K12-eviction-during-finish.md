# K12: a node is evicted during a long finish

- **Found by** an earlier independent check (a model).
- **How it showed.** A node that finished 64 percentiles of one cell of 42 million readings was evicted as stalled, which delayed the query.
- **Cause.** Merging and finishing a slice, and applying a contribution, reported no progress.
- **Fix.** Accumulators call `PartialContext.recordStep` for each batch, piece, percentile and exact sum, which the node counts as progress.
- **Cost.** None measured. Each percentile of a full cell still repeats the passes over its values.
- **Test.** `FinishProgressTest`.
- **Rerun.** The query succeeds, and no node is evicted.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 64 percentiles of 33 million readings, twice, without an eviction.
