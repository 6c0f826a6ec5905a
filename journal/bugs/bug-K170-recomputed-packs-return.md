# K170: recomputed packs return to the node on which they were unreadable

- **Found by** an independent tester (a model). The report is lost; this entry is based on the fix and its tests.
- **How it showed.** A result's pack was recomputed because it was unreadable, and was stored on the same node again.
- **Cause.** A slice's owner was always the first target of its pack, although a disk can accept writes and fail reads.
- **Fix.** The leader and the driver record the live nodes on which a query's packs were unreadable. Those come last when the targets
  of a recomputed pack are chosen. The record is in memory, so a new leader starts without it.
- **Cost.** `StartDriverRequest` has a new field.
- **Test.** `FaultyNodeTest.recomputedPacksAvoidTheNodeOnWhichTheyWereUnreadable` covers the driver's part.

## Retest

An independent tester (a model) found the same bug on 25a9bd1, before the fix, as K208: with one compute node whose disk failed reads, a small query
failed after 68 s and 948 recomputations. With the fix, both queries of that script were exact within 2 s, after one recomputation each.
