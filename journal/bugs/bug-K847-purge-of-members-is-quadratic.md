# K847: purging compacted tiles is quadratic (open)

- **Found by** an independent tester (a model).
- **How it shows.** For 9,000 tiles in 6 segments, a coordinator of 0.6.0 needed 27 CPU seconds, and requests waited for up to 5.5 s.
- **Cause.** `SegmentTable.purgeMember` copies the end versions of all members for each tile.
- **Proposed fix.** Group a command's tiles by segment, as deletions now do ([K851](bug-K851-listing-compacted-tiles.md)).
- **Test.** `KnownCatalogBugsTest.purgeIsLinearInTheMembersOfASegment` is expected to fail.
