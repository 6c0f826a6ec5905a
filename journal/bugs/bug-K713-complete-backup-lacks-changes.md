# K713: a complete backup lacks acknowledged changes

- **Found by** an independent tester (a model).
- **How it showed.** A revocation and a deletion succeeded while the storage nodes were stopped. After the coordinator's loss, `fetch-backup` reported
  a complete backup without them.
- **Cause.** A change was acknowledged without a backup, on the strength of a position that the same absent nodes had to record. A change of users had no
  position at all, so its loss in a rollback, or with a zeroed sector of a single coordinator's log, was not detected either.
- **Fix.** A change is acknowledged only if as many nodes have its command or its position as `fetch-backup` requires. The position counts
  administrative changes, and is written in place on a full disk. Replies about queries wait for their backup. See [the decision](../acknowledged-backups.md).
- **Cost.** With one of three or more storage nodes live, or none, such a request fails with `unavailable`, although it takes effect.
- **Tests.** In `CatalogBackupTest`: `changeThatTooFewStorageNodesRecordIsNotAcknowledged`, `backupThatLacksAnAcknowledgedRevocationIsIncomplete`,
  `rollbackThatLosesOnlyARevocationHaltsTheLeader` and `replyAboutAQueryWaitsForItsBackupUnlessThatIsSlow`.
  `CatalogWitnessTest.administrativeChangeIsSavedWhenNoNewFileCanBeWritten`.
- **Retest.** An independent tester (a model) found that a second `delete-tiles`, which selects nothing, succeeded without the record. It now waits for it too
  (`HttpApiTest.repeatedBulkDeletionFailsWhileTheFirstIsNotRecorded`).
