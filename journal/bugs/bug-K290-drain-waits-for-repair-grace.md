# K290: a drain stalls without a reason during another node's repair grace

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** With `repair_grace_seconds=1800` and one of four storage nodes dead, the drain of another kept 7 tiles, and `drain_obstacle` was null.
- **Cause.** `Repair` counted the dead node's replicas during its grace, and `Trimmer` did not. `findDrainObstacle` reported nothing during any node's grace.
- **Fix.** For the tiles of a draining node, and for obstacles, the grace lasts at most 15 s (`Membership.isBrieflyUnavailable`). The obstacle names the unavailable nodes.
- **Cost.** The tiles that the two nodes share are copied once more. A drain that needs a node that stays `starting` fails with that reason instead of waiting for it.
- **Tests.** `drainEndsDuringAnotherNodesRepairGrace` and `drainThatNeedsANodeInItsRepairGraceNamesIt` of `DrainFaultsTest`. The tester's script passes.

## Retest

An independent tester (a model): On dd03b451, the script passed, as did the load runs of K275.
