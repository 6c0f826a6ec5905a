# K40: a download gives up after four losses of a slice

- **Found by** the project's own measurements.
- **How it showed.** After the fourth loss of one slice, clients no longer waited for its recomputation. A recomputation also reserved the whole query's memory.
- **Cause.** The limit that ends a download whose new packs are never readable counted every loss.
- **Fix.** The count starts again if the processes that stored the pack have died, or if no reader reported the new pack for 60 s. So only packs that are unreadable at once, on
  running nodes, four times in a row reach it. A recomputation reserves memory for its lost slices, and for at least two.
- **Cost.** Slices that are lost during a recomputation can take further passes.
- **Test.** `SliceRecoveryTest.readersWaitForASliceHoweverOftenItsNodeCrashes`, `PlannerTest.recomputationReservesOnlyForItsSlices`.
- **Rerun.** It was known only from the code.

## Retest

An independent tester (a model): On 70b88443, 6 rounds of crashes and 14 of truncated packs gave no wrong value, and led to [K251](bug-K251-repeated-pack-loss.md).
