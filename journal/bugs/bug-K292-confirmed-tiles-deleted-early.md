# K292: `enable-collection` deleted unknown tiles without the documented delay

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** If the command came more than `upload_timeout_seconds` after the restore, the tiles that the backup lacked were gone within a second.
- **Cause.** The only delay was that of the watermark, which also advances while collection is disabled.
- **Fix.** A blob that this catalog did not allocate is collected only once the watermark has reached the range that the confirmation reserved. No format changes.
- **Cost.** Another confirmation restarts the delay. A restore by a release without generations does not record which ids are the backup's own, so it can still lack the delay.
- **Test.** `LineageTest.confirmedTilesAreKeptForTheUploadTimeout`. `BlobIdsTest` expected collection at once, and now expects it only after the watermark.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): On dd03b451, with a delay of 60 s and restarts after the command, all files remained at 55 s, and the unknown ones were gone at 70 s.

An independent tester (a model): by reading, the changed assertion of `BlobIdsTest` is as strict as before.
