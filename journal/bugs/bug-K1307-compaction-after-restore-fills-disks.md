# K1307: a compaction after `enable-collection` filled the disks

- **Found by** an independent tester (a model). The fix of [K1264](bug-K1264-old-files-deleted-after-restore.md) had caused it.
- **How it showed.** On storage nodes that were 70% full, `dataset compact` after a restore raised the stored bytes to 1.24 times, and an ingest failed with `disk_full`.
- **Cause.** `SpaceBudget` counts a swap's inputs until their release, but K1264 keeps released files for `upload_timeout_seconds`. Each batch thus got the space of the previous one, which was still in use.
- **Fix.** `SpaceBudget` also counts a released swap while the deletion of one of its inputs is delayed.
- **Failed attempt.** `DeletionGuard` released no such swap. `test_backup_from_before_a_compaction_is_restored` failed, since it expects the release during the delay, so that fix was undone.
- **Cost.** For `upload_timeout_seconds` after `enable-collection`, compaction stops once it has stored its budget twice, and says why.
- **Limit.** A new leader does not know the released swaps, so each election during the delay grants the budget once more.
- **Test.** `CompactionTest.delayedInputsKeepTheirSpaceAfterARestore`.
