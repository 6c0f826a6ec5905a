# K2: a disk from before a restore wins an election

- **Found by** an independent check of d6359ce.
- **How it showed.** Queries omitted tiles that were acknowledged after the restore, and collection deleted them; or the cluster stayed
  down.
- **Cause.** A restored log starts at term 1, and Raft compares logs by position alone.
- **Fix.** A restore starts a new generation ([lineage](../lineage.md)). Members of different generations exchange no message, and nodes refuse
  a generation that they have left. The fix in 846ce79 took the position from the clock, and was not used: it lets a wrong clock order the
  restores, and overwrites the older disk.
- **Cost.** Such a disk no longer catches up by itself; an operator empties it. A restore that an earlier release made fences nothing.
- **Tests.** `LogIdentityTest.diskFromBeforeARestoreIsFencedUntilItIsEmptied`, `LineageTest.catalogFromBeforeARestoreGetsNoNode`, and the
  scenarios `roll_back_follower_across_restore` and `roll_back_all_coordinators_across_restore`.
- **Rerun.** `earlier/K2-` passes.

## Rollbacks without a restore

- **How it showed.** On 61d18a1 the catalog listed 2 of 3 acknowledged tiles after each of these: all coordinators returned with disks that were
  copied while they ran; an old disk stood beside an emptied one and a second restore of the same backup; a single coordinator lost its last
  log segment. In the first two, collection then deleted both files of the third tile.
- **Cause.** Nothing outside the coordinators recorded how far the catalog had come.
- **Fix.** Two storage nodes record each version before its acknowledgement, and a leader that lacks one halts
  ([lineage](../lineage.md#rollbacks-within-a-generation)). The lost catalog entries cannot be rebuilt, since a tile's file has neither its
  dataset nor its id.
- **Cost.** A round trip and a durable write per acknowledgement. `generate` of 1,000 tiles of 32 × 32 readings took 3.4 s twice on
  61d18a1, and 4.8 and 3.7 s afterwards, on a loaded machine and with other fixes included. Snapshots have format version 3.
- **Tests.** `LineageTest.copyOfARunningCatalogIsHaltedUntilItIsRestored`, `rollbackIsDetectedBeforeTheFirstHeartbeat` and
  `rollbackIsDetectedAfterTheLostVersionsWereAssignedAgain`; `CatalogWitnessTest`; the scenario `roll_back_all_coordinators`.
- **Rerun.** In all three cases requests fail with the remedy and no file is deleted; after the restore, `enable-collection` asks for the count.

## Retest

An independent tester (a model): On b5248c9 a disk from before a restore still won, and deleted tiles unasked, if the same backup had been restored twice. On 4232225 that disk is fenced, as is one from before a single restore, and emptying it lets the group form.

A later tester (a model) restored one backup twice, and a disk of the first restore won, since both have one origin. A
restored member that has followed nobody now elects no candidate that has a generation
(`LogIdentityTest.diskOfAnEarlierRestoreOfTheSameBackupIsNotElected`). The tester's script passes.

An independent tester (a model): On c430205, the fix held over two restores in a row.
