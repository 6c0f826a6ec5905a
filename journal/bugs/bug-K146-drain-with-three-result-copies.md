# K146: a drain never returns once a slice has two other copies

- **Found by** an independent tester (a model).
- **How it showed.** After both storage nodes had been paused during a drain, `is_drained` stayed false.
- **Cause.** A draining node's copy was dropped from the record only as part of a transfer, and none was needed.
- **Fix.** Result repair drops it without a transfer if two others are intact.
- **Cost.** None.
- **Tests.** `RepairProgressTest.drainEndsIfAResultsOtherCopiesAreIntact`.
- **Case.** The tester's script passes.

## Retest

An independent tester (a model): On ee343f2, a compute node with slices was drained while dead and came back, and a storage node with copies was then drained. Both drains ended, and the result was intact.
