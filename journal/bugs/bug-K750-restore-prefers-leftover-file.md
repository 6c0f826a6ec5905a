# After a restore, one leftover file replaced two intact copies

- **Found by.** An independent tester (a model).
- **Symptom.** A node had been down during a compaction, and one bit had flipped in 10 of its old files. After a restore from before the compaction, those tiles were lost, although each segment had two intact copies.
- **Cause.** Adoption took only tiles without any live replica, and ended at `enable-collection`. An inventory counts a recorded file by its length.
- **Fix.** [Moves of tiles](../tile-moves.md): until `enable-collection`, a tile with fewer than `replica_count` replicas moves to files with more. A tile whose files later turn out to be damaged moves then, since the [deletion rule](../deletion-rule.md) has kept its segments.
- **Cost.** A leftover file is repaired until its release, which is wasted work.
- **Test.** `SegmentAdoptionTest.segmentWithTwoCopiesIsPreferredToOneLeftoverFile`, `TileMoveTest.confirmedSegmentReplacesFilesThatTurnOutToBeDamaged`.
