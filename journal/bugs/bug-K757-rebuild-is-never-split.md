# The rebuild of a lost segment could fail for good beside intact inputs

- **Found by.** An independent tester (a model), from a gap that the journal had listed.
- **Symptom.** With a smaller compute node than the one that had built the segment, each rebuild failed, and so did queries.
- **Cause.** A rebuild had to replace a whole swap in one batch, outside the space budget.
- **Fix.** The tiles [move](../tile-moves.md) back to their inputs, which needs no compute node and no space. An ordinary request then compacts them again; without it, `lose_segment_before_release` failed. One lost input no longer holds back the others' tiles. The rebuild remains for feature levels 3 to 5.
- **Cost.** If the leader changes before that request has ended, the tiles stay uncompacted until the next pass.
- **Test.** `TileMoveTest.tilesOfALostSegmentReturnToItsInputsWithoutAComputeNode` and `tileReturnsToItsInputAlthoughAnotherInputIsLostToo`.
