# K508: a paused storage node stalled a replacement of tiles of d6359ce for minutes

- **Found by** an independent tester (a model), on c5b43c87. The fix of K463 caused it.
- **How it showed.** Replacing 100 tiles with one extent took over 250 s after SIGSTOP of one of three storage nodes; 835affc9 took 4 s.
- **Cause.** Each replacement read all tiles with its extent, and waited 10 s for every one whose first replica was on that node.
- **Fix.** The leader asks for the other tiles only once the replaced tile's hash shows that its positions change.
  `StoredTileHasher` tries an address that has failed last. The case takes 13 s.
- **Cost.** One or two more calls to the leader per upload that reads stored tiles. A read from a paused node still waits 10 s.
  A replacement that changes positions still reads every unhashed tile with its extent.
- **Tests.** `MixedTilesTest.keptLegacyTilesAreReadOnlyIfTheReplacementMoves`, `TileUploadTest.hashesEachTileOnceAndTriesAFailedReplicaLast`.

## Retest

An independent tester (a model): On be5af27e, two runs with a paused node took 12 and 7 s, and all 50 moves onto a neighbour were refused.
