# K1307: a compaction after `enable-collection` filled the disks

- **Found by** an independent tester (a model). The fix of [K1264](bug-K1264-old-files-deleted-after-restore.md) had caused it.
- **How it showed.** On storage nodes that were 70% full, `dataset compact` after a restore raised the stored bytes to 1.24 times, and an ingest failed with `disk_full`.
- **Cause.** `SpaceBudget` counts a swap's inputs until their release, but K1264 keeps released files for `upload_timeout_seconds`. Each batch thus got the space of the previous one, which was still in use.
- **Fix.** `DeletionGuard` releases no swap while the deletion of one of its inputs is delayed. Only the leader's decision changes.
- **Rejected, untried.** Counting released files in `SpaceBudget`: a new leader would not know them.
- **Cost.** For `upload_timeout_seconds` after `enable-collection`, compaction stops once it has stored its budget twice, and says why.
- **Test.** `SegmentAdoptionTest.rewrittenSegmentWithALaterTileStaysForTheConfirmationsDelay` fails without the fix. It used to assert the release during the delay, and now asserts it afterwards.
