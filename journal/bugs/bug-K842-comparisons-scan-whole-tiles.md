# K842: each comparison of the duplicate check scans both tiles whole (open)

- **Found by** an independent tester (a model).
- **How it shows.** 200 tracks of one day took 383 s to ingest, against 6.8 s for tracks of different days. A grid of 162 million readings beside 32 station files failed after 269 s and 525 s,
  against 10 s alone.
- **Cause.** `TilePair` makes full passes over the upload for each candidate, one comparison at a time per node. The client's timeout depends only on the tile's bytes, and a retry keeps no comparison.
- **Proposed fix.** Read only chunks whose bounds meet, sample the upload once for all candidates, and report the progress to the client.
- **Test.** `CompactedComparisonTest.comparisonWithASmallTileReadsLittleOfALargeOne` is expected to fail.
