# `enable-collection` deleted a repairable segment, and the other segments of its tiles

- **Found by.** An independent tester (a model), from a gap that the journal of segments had listed.
- **Symptom.** One bit had flipped in the index of each copy of a segment. Its tiles were not adopted, and their segments were deleted as tiles that the backup lacks.
- **Cause.** A file that could not be read counted as no segment, quarantined files were not listed, and a salvage needed the catalog's lengths.
- **Fix.** An unknown file without an intact copy is salvaged first. The storage node takes its length from a header or the file, and tries each index length that a copy or the parity states. A segment that keeps lost blocks is adopted if nothing else is left. `enable-collection` refuses while an unknown or unreadable file may hold a live tile without a replica.
- **Cost.** Such a salvage runs alone on its node, since the size of its index is unknown.
- **Test.** `SegmentSalvageTest.segmentThatTheCatalogLacksIsRebuiltWithoutItsLengths`, `SegmentAdoptionTest.damagedSegmentIsSalvagedBeforeItsAdoption` and `collectionStaysOff*`, `TileMoveTest.segmentWithLostBlocksIsAdoptedIfNothingElseIsLeft`.
