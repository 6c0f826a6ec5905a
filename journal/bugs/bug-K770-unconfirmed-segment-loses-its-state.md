# Tiles that a backup lacked were deleted without a confirmation

- **Found by.** An independent tester (a model).
- **Symptom.** A segment of nodes that joined after `enable-collection` was drained to other nodes, rewritten without its later tiles, and deleted. A purge or a release did the same, and the confirmed number omitted retired segments.
- **Cause.** The need for a confirmation was derived from the numbers of the nodes that had the segment at that time.
- **Fix.** The move that adopts it records its blob id in the catalog, until an `EnableCollection` names it. No copy is collected before that, even if the segment has left the catalog. The audit counts retired segments too.
- **Cost.** 8 bytes in the snapshot and in the command for each such segment.
- **Test.** `TileMoveTest.unconfirmedSegment*` and `tilesOfARetiredSegmentAreInTheConfirmedNumber`.
