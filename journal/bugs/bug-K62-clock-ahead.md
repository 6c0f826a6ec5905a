# K62: a clock that is ahead purges snapshots, or blocks purges

- **Found by** an independent tester (a model).
- **How it showed.** 14 s of a clock 8 days ahead purged every retained snapshot and result. One such commit blocked later purges, and an
  empty catalog collected the archive.
- **Cause.** Retention and blob ids came from the leader's wall clock.
- **Fix.** Commands carry a running time, which each leader continues with its monotonic clock. Retention counts in it. Blob ids use no
  clock ([lineage](../lineage.md)).
- **Cost.** The time in which the cluster is stopped does not count, and retention starts anew at the upgrade. Both cost only disk space. Snapshots
  have format version 2.
- **Tests.** `RetentionTest`, `UpgradeTest`, `LineageTest.emptyCatalogCollectsNothingWhateverItsClock`.
- **Rerun.** `clock-and-log/02` and `10` pass. `03` exits 2, because it waits for the nodes to join the empty catalog, which now refuses
  them. Without that wait, it keeps all 16 files, and d6359ce none.

## Retest

An independent tester (a model): The case of a clock step that purges snapshots passes on 4232225; the running clock was read.
