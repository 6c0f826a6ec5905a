# K120: a drain never returns if its node dies, or if a tile cannot be repaired

- **Found by** an independent tester (a model).
- **How it showed.** `cluster drain` of a dead node waited for ever. One large tile without a target kept all other tiles of a drain from moving. With
  `replica_count=3` such a tile also held back third replicas, which had been a lead.
- **Cause.** The trimmer removed replicas only from live nodes. Repair scanned only the tiles with one copy while any existed.
- **Fix.** A draining node is trimmed in any state. A pass over all tiles follows an urgent pass that made no progress, tiles without a target are
  logged, and they no longer stop rebalancing. If a node's own tiles cannot move, its `drain_obstacle` says why, and the command fails with that after
  30 s.
- **Cost.** A new field in the API. The command no longer waits for an operator to add space.
- **Tests.** `RepairProgressTest.drainOfADeadNodeEnds`, `lastCopyThatCannotBeCopiedHoldsBackNoThirdReplica` and `drainThatCannotEndHasAnObstacle`.
- **Case.** operator/07 and clock-and-log/06 pass.

## Retest

An independent tester (a model): On ee343f2, drains of nodes that died ended. On 665d2ec a drain whose results had no target waited without a reason; on 6ef95f9 the same case fails with a reason, though one about tiles.

A tester (a model) found a drain that waited without a reason, because its results had no target. `drain_obstacle` now covers results, for both roles
(`RepairProgressTest.resultThatNoNodeCanTakeIsAnObstacleToADrain`). The tester's script passes.
