# A request for a lost slice got 503 after a compaction

- **Found by.** An independent tester (a model).
- **Symptom.** `open_zarr(...).load()` raised within a second, and a second read was right.
- **Cause.** `SliceLog` discarded its slices whenever the shape changed, and a recomputation in another layout changes `recomputation_hash`.
- **Fix.** It compares `plan_hash`, as the catalog does.
- **Cost.** None.
- **Test.** `SliceRecoveryTest.readerKeepsWaitingForARecomputationInAnotherLayout`.
