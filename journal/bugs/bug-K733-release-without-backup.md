# K733: inputs were deleted although every backup of the catalog was damaged

- **Found by** an independent tester (a model): `operator/12`, and known entry 8.
- **Symptom.** After one flipped bit in each snapshot, the status stayed healthy, a compaction deleted its inputs, and `fetch-backup` found no intact snapshot.
- **Cause.** A remembered write stood for a present copy.
- **Fix.** The leader keeps the checksum of what it has written to each holder, and reads the snapshot and the later commands back before a deletion, and every 10 minutes.
  A holder whose files differ is replaced, which writes a new snapshot.
- **Cost.** At most a fiftieth of the time for each file, while deletions run. Trimming and drains now wait for a backup too, and a drain reports that.
- **Tests.** `CatalogBackupTest.damagedBackupIsWrittenAgainBeforeInputsAreDeleted` and `drainWaitsForABackupAndSaysSo`.
