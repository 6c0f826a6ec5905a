# A purge deleted the last intact copies of tiles that had left a segment

- **Found by.** An independent tester (a model).
- **Symptom.** During an outage, live tiles moved to one unread, damaged leftover file. The last other member of their segment was purged, and the returning nodes deleted both copies. If the damage was found first, the tiles did not move back.
- **Cause.** A purge removed a segment in which no member counted, without the deletion rule. Its id was neither known nor released then, so no search listed it.
- **Fix.** From feature level 6 on, the purge [retires](../tile-moves.md#every-way-out-of-the-catalog) a segment that has a retained member, or leaves it retired. The search for other files reads retired segments.
- **Cost.** One lookup for each member at the last purge of a segment, and one release for such a segment.
- **Test.** `TileMoveTest.purgeKeepsASegmentThatALiveTileHasLeft`, `MovedMemberPurgeTest`.
