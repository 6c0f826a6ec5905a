# Ingesting a lost segment's files did not restore earlier snapshots

- **Found by.** An independent tester (a model), from a limit that the catalog's page stated.
- **Symptom.** The latest snapshot was right, and the earlier one failed with the names of the files that had just been ingested.
- **Cause.** A compacted tile could not get a file again, so the upload added a version.
- **Fix.** The upload takes the tile's blob id, and the tile [moves](../tile-moves.md) to that file. The history checker again forbids a new version for a repeated upload.
- **Cost.** Each restored tile ends its dataset's layout, so a query that has yet to list its files starts again.
- **Test.** `TileMoveTest.ingestRestores*`, `operations/test_segment_recovery.py`, `scenarios/damage_segments`.
