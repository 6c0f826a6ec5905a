# K1263: the restore of an older backup makes revoked tokens valid (open)

- **Found by** an independent check, as a part of [K42](bug-K42-restore-forgets.md).
- **How it shows.** A token that was revoked after the backup is accepted after its restore. `restore` lists the users whose tokens are valid. A complete `fetch-backup` has every revocation.
- **Cause.** `restore` runs offline and reads only its file, and a revocation leaves no record but the user's absence from later catalogs.
- **Options.** Revoking all tokens at each restore would lock out every user after a complete backup too, which the file cannot be told from. The new leader could rebuild the previous generation's
  catalog from the storage nodes and compare the users. That needs the heap for a second catalog, leaves the tokens valid until then, and fails where an older file is the last resort. Neither was built.
- **Test.** `CatalogBackupTest.tokenStaysRevokedAfterTheRestoreOfAnEarlierBackup` is expected to fail.
