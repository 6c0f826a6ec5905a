# Adoption preferred a lost segment to an intact one

- **Found by.** Its fixer (a model), when a test's expectation changed.
- **Symptom.** A tile stayed in a known segment without a replica, although an unknown one had the same chunks. `tileLeavesAKnownSegmentThatItsNewOneOverlaps` expected that by mistake: its leftover file had a wrong length.
- **Cause.** Every listed file was a candidate, and known ones came first, whatever their copies.
- **Fix.** Candidates are ranked by their copies first. That also puts an abandoned segment with one copy after one with two.
- **Cost.** None.
- **Test.** That test now gives the file its length; `TileMoveTest.tilesOfALostSegmentReturnToItsInputsWithoutAComputeNode` has a lost candidate.
