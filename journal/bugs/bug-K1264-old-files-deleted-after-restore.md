# K1264: the delay after `enable-collection` did not protect files from long before the backup

- **Found by** an independent tester (a model).
- **How it showed.** A dataset was deleted, backed up and undeleted. After the restore of that backup, its 10 files were deleted 28 s after `enable-collection`, with an upload timeout of 1,800 s.
  The later backup's queries then failed with `data_unavailable`.
- **Cause.** `BlobIds.isDeletionDelayed` covered only foreign ids, which start at the backup's watermark. Earlier tests had only tiles above it. A confirmation without an unknown file also
  reserved no range of ids, and that reservation starts the delay.
- **Fix.** The delay covers every id below the generation's first, and the first `enable-collection` after a restore always reserves a range. A move can still use such a file meanwhile.
  Only the leader reads that predicate, so logs replay as they did.
- **Rejected.** Postponing the expiry would not cover the inputs that a compaction releases.
- **Cost.** For `upload_timeout_seconds` after `enable-collection`, no purge or compaction frees the space of a file from before the restore.
- **Test.** `LineageTest.filesFromLongBeforeTheBackupAreKeptForTheUploadTimeoutAfterTheirPurge`.
