# K1262: `fetch-backup` cannot tell that a backup is complete while a rack is down (open)

- **Found by** the design of the [backups](../catalog-backups.md).
- **How it shows.** With two or more storage nodes absent, the command writes no file without `--allow-incomplete`, even if they share a rack and the others have every change.
- **Cause.** The leader acknowledges a change within one rack while no other is live. The other racks have no record of that, so their files are the same whether it happened or not.
- **Options.** Trusting the other racks would call a backup complete that lacks acknowledged tiles: `backupWithoutTheRackThatAloneTookAChangeIsNotComplete` shows that case. Always requiring two racks
  would stop ingest in a cluster of two racks while one is down, and in any cluster while one remains. Backups on one rack from before that rule would also need a feature level. Neither was built.
- **Test.** `CatalogBackupTest.backupIsKnownToBeCompleteWhileOneOfThreeRacksIsDown` is expected to fail.
