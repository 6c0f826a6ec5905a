# K507: replacing two tiles of d6359ce with equal extents together was sometimes a conflict

- **Found by** an independent tester (a model), on c5b43c87. The fix of K463 caused it.
- **How it showed.** One `ingest --replace` of 200 such pairs rejected 3 to 7 files as "not compared with the live tile".
- **Cause.** The leader rejected the first commit for lack of hashes. The neighbour was then replaced, so no tile was left to hash,
  and the compute node took that as proof of a final conflict.
- **Fix.** `TileReplication.commitWithComputedHashes` commits again even if there is no tile to hash.
- **Cost.** Every commit that conflicts is sent twice.
- **Test.** `TileUploadTest.commitsAgainIfTheUnhashedTileHasEnded`. The tester's script had 13 conflicts in 1,200 files before, and none after.

## Retest

An independent tester (a model): On be5af27e, 1,200 replacements had no conflict and exact sums.
