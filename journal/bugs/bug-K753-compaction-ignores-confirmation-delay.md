# Compaction destroyed confirmed tiles within seconds

- **Found by.** An independent tester (a model).
- **Symptom.** Nine seconds after `--delete-tiles 10` and a compaction, a restore of the newer backup found those tiles gone. The manual keeps them for `upload_timeout_seconds`.
- **Cause.** Only the collection of unknown files waited for the delay. A released or purged file was deleted at once.
- **Fix.** `DeletionGuard` deletes no file with an id of another generation before the delay has ended, whatever made it unneeded. Holding back the release instead would have stopped all compaction for the delay.
- **Cost.** After a restore, such inputs stay for up to `upload_timeout_seconds` and one inventory, beyond compaction's space budget.
- **Test.** `SegmentAdoptionTest.rewrittenSegmentWithALaterTileStaysForTheConfirmationsDelay`. `operations/test_segment_recovery.py` had required the early deletion, and now forbids it.
