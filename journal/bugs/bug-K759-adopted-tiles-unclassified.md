# A backup of 0.2.0 left variables unavailable after a compaction

- **Found by.** An independent tester (a model).
- **Symptom.** After the restore, every query of a variable without units got 503 permanently.
- **Cause.** `LegacyTileClassifier` read only a tile's own file, and an adoption can compact an unclassified tile.
- **Fix.** It builds the tile's index from its segments with `MemberIndex`.
- **Cost.** Members with the same packing share a descriptor, so such a tile's precision is that of all of them: a valid bound, but possibly a wider one.
- **Test.** `SegmentAdoptionTest.adoptedTilesOfAnEarlierReleaseAreClassified`.
