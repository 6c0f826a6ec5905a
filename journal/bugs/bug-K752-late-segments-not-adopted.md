# Segments on nodes that joined after a restore were never adopted

- **Found by.** An independent tester (a model).
- **Symptom.** Two nodes had been added after the backup, and were down during step 5. Their segments were not adopted, and the other segments of the same tiles were deleted.
- **Cause.** The catalog rejected an adoption once collection was enabled, and an incomplete set of segments counted as unknown tiles.
- **Fix.** [Moves of tiles](../tile-moves.md) apply at any time, and step 5 refuses while a file has a part of a lost tile. A late segment with tiles that the backup lacks is not rewritten before a confirmation covers its nodes.
- **Cost.** A new command, at feature level 6.
- **Test.** `TileMoveTest.segmentsOfNodesThatJoinAfterTheConfirmationAreAdopted`, `SegmentAdoptionTest.collectionStaysOffUntilTheTilesThatLackAChunkAreDeleted`.
