# K1228: a file is `unavailable` while a tile that it overlaps is unreadable (open)

- **Found by** a developer (a model), as a cost of the duplicate check.
- **How it shows.** While every replica of the stored tile is on a stopped node, which exceeds the tolerated faults, the upload fails and names that tile.
- **Cause.** Only the stored readings can show that the file does not repeat them.
- **Rejected, by reasoning.** Accepting the file could count readings twice. Accepting it and checking later would let queries see that wrong count meanwhile.
- **Test.** `CompactedComparisonTest.comparisonSucceedsWhileTheStoredTileHasNoReadableReplica` is expected to fail.
