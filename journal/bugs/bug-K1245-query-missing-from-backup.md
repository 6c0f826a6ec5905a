# K1245: an accepted query can be missing after a restore (open)

- **Found by** a developer (a model), while fixing [K713](bug-K713-complete-backup-lacks-changes.md).
- **How it shows.** A query is accepted while the backup cannot be written for 0.5 s, and every coordinator's disk is lost before it is. After the restore the query is `not_found`.
- **Cause.** The reply waits only that long for the backup.
- **Rejected.** Waiting without limit: [queries are accepted in an outage of the storage nodes](../acknowledged-backups.md), and one slow disk would stall them all.
  The loss of every coordinator's disk is beyond the tolerated faults, and no tile is affected.
- **Test.** `CatalogBackupTest.queryThatIsAcceptedDuringAStorageOutageIsInTheBackup`, expected to fail.
