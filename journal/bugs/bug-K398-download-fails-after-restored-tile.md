# K398: a download failed for up to 5 s after its lost tile was ingested again

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** A result's packs and a tile were lost. A download just after the tile's new acknowledgement still got `data_unavailable`.
- **Cause.** `SliceRecovery` repeated a recomputation's failure for 5 s unless a node had changed its state.
- **Fix.** An upload that restores a tile clears those failures before it is acknowledged.
- **Failed attempts.** None.
- **Cost.** Each restored tile can cause another attempt at a recomputation that needs further tiles.
- **Test.** `SliceRecoveryTest.restoredTileEndsTheFailureOfARecomputationAtOnce`.

## Retest

An independent tester (a model): On 8b9869ab, the script passed in one run.
