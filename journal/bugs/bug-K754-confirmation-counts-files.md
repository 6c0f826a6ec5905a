# `--delete-tiles 1` deleted 200 tiles

- **Found by.** An independent tester (a model).
- **Symptom.** The refusal stated 1 tile for a segment of 200. It also counted leftover segments without any later tile, and a tile once for each of its files.
- **Cause.** The number was that of unknown files.
- **Fix.** `CollectionAudit` reads each unknown file's description, counts the distinct members that the catalog never had, and names their datasets. A compaction's inputs are not counted again. A tile's own file states neither its dataset nor its version, so the file of an upload that never committed, or of a tile that was purged before the backup, still counts as one. That explains a count of 4 for 3 later tiles under random faults, but that run was not traced.
- **Cost.** Step 5 reads two ranges of each unknown tile and three of each unknown segment, four files at a time.
- **Test.** `SegmentAdoptionTest.laterTilesAreCountedOnceEachAndTheirDatasetIsNamed`.
