# K735: a repeated ingest of a compacted tile was acknowledged without a read, or timed out

- **Found by** an independent tester (a model): `segments/03` and `segments/12`. Seeds 112 and 127 had shown the first, and the simulation's check had been relaxed for them.
- **Symptom.** With both copies of a segment zeroed, the ingest succeeded. For a tile in 225 segments on slow disks, it failed after 120 s.
- **Cause.** The leader had whole segments read, which was so costly that it kept the outcome for 10 minutes. Progress counted only whole tiles.
- **Fix.** `confirm_member` has a node read the header, the index and the tile's own column chunks from disk, for every request. On any mismatch it verifies the whole file, which
  quarantines and reports it. Each segment counts as progress. Below feature level 6, the whole segment is read each time.
- **Cost.** Every repeated tile reads the index of each of its segments on two nodes. A repeated ingest of a plain tile no longer profits from the page cache.
- **Tests.** `CompactedTileTest`, `SegmentSalvageTest.confirmationOfAMemberFindsDamageInExactlyItsBlocks`, and `WriteLoad` of the simulation, which again requires two copies during the request.
