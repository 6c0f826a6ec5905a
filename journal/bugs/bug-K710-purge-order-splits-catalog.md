# K710: the members purge different tiles, and their catalogs diverge

- **Found by** an independent tester (a model).
- **How it showed.** A member that had loaded a snapshot rejected a swap that the leader applied. A failover or restart then halted the cluster, and
  `fetch-backup` failed.
- **Cause.** The queue of ended tiles compared only the end version. Ties followed the heap's history, which a snapshot lacks, and `Expire` is bounded.
- **Fix.** The order is total. A swap may omit a tile that awaits its purge, and below level 6 a tile for a deleted dataset's name first completes the
  purge, so the logs and backups of 0.6.0 replay whichever tiles their leader had purged. A backup that still gives another version ends there, as an
  incomplete one. See [the decision](../catalog-determinism.md).
- **Also found.** By the property test: a tile that had moved back to its own file stayed a member of retired segments, which then outlived their
  dataset, but not a reload. By reading: the purge of a deleted dataset could lower the recorded end version of purged tiles.
- **Cost.** One more comparison for each tie.
- **Tests.** `DeterminismTest` fails at step 267 of its first seed without the fix. `DivergedLogTest`, `PurgeConflictTest` and
  `CatalogBackupTest.commandThatGivesAnotherVersionEndsAnIncompleteBackup`.
