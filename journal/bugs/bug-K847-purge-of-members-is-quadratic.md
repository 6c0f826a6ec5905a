# K847: purging compacted tiles was quadratic

- **Found by** an independent tester (a model).
- **How it showed.** For 9,000 tiles in 6 segments, a coordinator of 0.6.0 needed 27 CPU seconds, and requests waited for up to 5.5 s.
- **Cause.** `SegmentTable.purgeMember` searched the segments, and copied the end versions of all their members, for each tile.
- **Fix.** `MemberPurge` does both once for up to 512 tiles, with the same results in the same order, since the digest and the limit of a command depend on it. From level 7 on, a command
  also ends after about 8,000 changes of segments, or 8 searches: 4,096 scattered tiles would otherwise visit 4 million segments.
- **The same mistake elsewhere.** The purge of a deleted dataset searched for its next live tile from the first row on, in each command. It now skips blocks without one, as listings do.
- **Test.** `MemberPurgeTest`. With groups of one tile, a purge allocates 39,407 bytes per tile among 4,000 members and 8,834 among 200, and the test fails.
- **Cost.** A purge of compacted tiles takes up to four times as many commands.
