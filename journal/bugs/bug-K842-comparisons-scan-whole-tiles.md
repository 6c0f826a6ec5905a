# K842: each comparison of the duplicate check scanned both tiles whole

- **Found by** an independent tester (a model).
- **How it showed.** 200 tracks of one day took 383 s to ingest, against 6.8 s for tracks of different days. A grid of 162 million readings beside 32 station files failed after 269 s and 525 s,
  against 10 s alone.
- **Cause.** `TilePair` made full passes over the upload for each candidate, one comparison at a time per node, in code that the optimizing compiler was not allowed to compile.
- **Fix.** [One screen for all candidates](../screening-candidates.md), which reads only chunks that intersect, and a pair's comparison only for those that pass.
- **Tests.** `CompactedComparisonTest.comparisonWithASmallTileReadsLittleOfALargeOne` and `TileComparerTest`.
