# K1265: after a restore on full disks, `fetch-backup` called an incomplete backup complete

- **Found by** an independent tester (a model).
- **How it showed.** A catalog was restored while the storage disks had no free block, and then acknowledged a revocation and a deletion. A second `fetch-backup` returned the first generation with
  `is_complete: true`. Its restore counted the deleted tile and accepted the token. A storage node that restarted after `enable-collection` was also refused.
- **Cause.** `lineage` was replaced through a new file, which needs a block, while `catalog-position` is overwritten in place. `CatalogRebuilder` counted a later generation's position only if `lineage` named it.
  It also compared only the numbers, which need not be higher after the restore of an older file.
- **Fix.** On a full disk, `disk-id` and `lineage` are overwritten in place, the latter while it fits one sector, which is 27 restores. Without `--generation`, the position of any generation that the rebuilt one is not known to have
  replaced makes the backup incomplete. The second part does not depend on the first.
- **Cost.** A generation without a snapshot needs `--allow-incomplete` even if it has acknowledged nothing.
- **Tests.** `CatalogBackupTest.positionOfALaterGenerationWithoutASnapshotMakesTheBackupIncomplete` and `NodeLineageTest.laterGenerationIsSavedOnADiskThatTakesNoNewFile`.
