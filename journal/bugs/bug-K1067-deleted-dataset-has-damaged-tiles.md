# K1067: a deleted dataset still had damaged tiles

- **Found by** a tester (a model).
- **How it showed.** After the deletion of the dataset with the only damaged tile, the counts of damaged, unavailable and under-replicated tiles stayed 1.
- **Cause.** A deleted dataset's tiles stay live until they are purged, so that the deletion can be undone.
- **Fix.** They count as deleted tiles do. The same run then gave 0 for all three, and an undo restores the counts.
- **Cost.** Where the [pass](bug-K1068-segment-counts-as-one-tile.md) takes over 0.25 s, the last two counts still include such a file until it is purged.
- **Tests.** `BlockRepairTest.tileOfADeletedDatasetIsNoDefectUntilThatIsRestored`.
