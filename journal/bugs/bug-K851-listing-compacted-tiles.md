# K851: a listing of compacted tiles blocked the leader

- **Found by** an independent tester (a model).
- **How it showed.** With 0.6.0, a page of 10,000 of 24,000 tiles in 29,828 segments took 5.9 to 7.4 s on the event loop, against 0.09 s before the compaction.
- **Cause.** `DatasetFiles.findSegmentsOf` searched every segment of a tile's swaps, for each tile.
- **Fix.** `visitSegmentsOf` makes one pass over the segments for a page of tiles, a lookup of fingerprints, or the tiles of one deletion command.
- **Measured.** The catalog's lookup for 10,000 of 24,000 tiles in 12,000 segments, in one JVM, alternately: 2,231, 1,612 and 1,655 ms with a search per tile, and 22, 21 and 20 ms with one pass.
  The results were equal. The host had a load of about 50 on 32 cores. The HTTP request was not timed.
- **Test.** `BulkDeletionTest.listingAndDeletionVisitASegmentOncePerBatch`.
