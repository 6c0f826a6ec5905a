# K293: deleted tiles without replicas kept the tile alerts on

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** After a restore, tiles that were deleted before the backup and purged after it counted as unavailable and under-replicated. By the code that
  lasted for the snapshot retention, as it did for a lost tile that the operator then deleted.
- **Cause.** The counts included every retained tile.
- **Fix.** They omit a deleted or replaced tile without a recorded replica. One with a replica on a dead node counts until that node is removed.
  Such a tile still stops the eviction of results, which may have read it.
- **Cost.** No alert shows the loss of all copies of a deleted or replaced tile. A query of an old snapshot that needs it still fails.
- **Test.** `LineageTest.deletedTileWithoutReplicasIsNotCountedInTheStatus`, for both cases.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): On dd03b451, the script passed, and the counts stayed the same across a replay and a restore.
