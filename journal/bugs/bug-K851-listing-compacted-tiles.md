# K851: a listing of compacted tiles blocks the leader (open)

- **Found by** an independent tester (a model).
- **How it shows.** With 0.6.0, a page of 10,000 of 24,000 tiles in 29,828 segments took 5.9 to 7.4 s on the event loop, against 0.09 s before the compaction.
- **Cause.** `DatasetFiles.findSegmentsOf` now finds a tile's swaps by an index, but still searches every segment of those swaps for each tile.
- **Proposed fix.** One pass over the segments per page.
- **Test.** None: the search allocates nothing per segment and has no counter, so only its duration shows the bug.
