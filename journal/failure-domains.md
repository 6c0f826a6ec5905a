# Failure domains and capacity

## Problem

Hosts were only a preference at the time of a write ([K481](bugs/bug-K481-replicas-stay-on-one-host.md)), racks did not exist, and nodes got equal
tile counts: small ones were 96% full while large ones were at 48%. Repair, trimming, rebalancing, drains and the status each had their own idea of
a healthy tile. The driver chose the second copy of a result at random, and an upload of three replicas committed any two.

## Design

`PlacementPolicy` chooses, validates and trims, and takes only nodes, so it serves tiles, results and catalog backups. `ReplicaClassifier` maps a
set of node numbers to one of five classes. The catalog interns replica sets, so a census costs one classification per distinct set, not per tile.
Hosts and racks come from the catalog's node records, which a new leader has for dead nodes too; nothing is stored per tile, and no migration is needed.

A move is a copy followed by an ordinary trim, so only one code path deletes. Its rule is local: the removed replica must add no required host or rack
to the replicas that have just been read in full.

## Choosing among unequal disks

40 nodes, alternately of capacity 1 and 2, two replicas in distinct racks, 20,000 tiles. Each figure is the fullest node's load over its share by capacity: of all
tiles, of 200 consecutive ones (mean of 100 runs), and of every 20th (mean of 20 offsets). The last row is the production class; the others are models. One seed.

| Four racks of 10 nodes | All | A period | A region | Distinct pairs |
|---|---|---|---|---|
| Uniform random | 1.62 | 2.43 | 1.93 | 600 |
| Random, weighted by capacity | 1.04 | 1.74 | 1.33 | 600 |
| The emptiest node | 1.00 | 1.05 | 8.01 | 20 |
| **Weighted rounds in random order** | 1.00 | 1.06 | 1.34 | 600 |

| Racks of 18, 12 and 10 nodes | All | A period | A region | Distinct pairs |
|---|---|---|---|---|
| Uniform random | 1.76 | 2.53 | 1.99 | 516 |
| Random, weighted by capacity | 1.22 | 1.88 | 1.47 | 516 |
| The emptiest node | 1.00 | 1.05 | 8.76 | 60 |
| **Weighted rounds in random order** | 1.00 | 1.10 | 1.34 | 516 |

Weighted random draws are biased once racks differ, because the second draw excludes the first rack. The emptiest node is round robin again, and
resonates with the orbit. In rounds, a node that is drawn out of turn skips later rounds, which corrects the bias. That debt is capped at four rounds: otherwise the
nodes that a repair has favoured would get no tile of the following period.

## Fair shares

The mean is the wrong goal for rebalancing. With racks of eight and two nodes, each rack holds half of the replicas, so every node of the large rack is below the
mean, and none would give tiles to a new neighbour. `FairShares` bounds each rack's and host's share by the replicas that it must and may hold, and
finds one fill fraction by bisection. Nodes above their share also start a pass: one small node among eleven large ones is at twice its share while
the others are within 10% of theirs.

## Decisions that had alternatives

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| A host without a label | Its own rack; racks count from two labels on | One default rack: the first labelled node would receive a copy of every tile |
| Two labels on one host, as during relabelling | Hosts are compared before racks | A strict tree, which needs a rule for whose label wins |
| Is a tile misplaced while the other rack is dead? | Yes, until its nodes are removed | Counting live racks only, which reports 0 when the risk is highest |
| A drain whose rack has no room | It waits, and says so | Finishing, and leaving tiles in one rack |
| A third replica's write fails, and the other two share a rack | Place again, twice at most | Committing at once, which relies on relocation; or never, which fails uploads |

## Wrong guesses

- **Balancing bytes alone moved tiles right after ingest.** The simulation's tile lengths have a heavy tail: nodes with 31 and 32 tiles held 89 and 302 KB. Two
  directed scenarios failed in 5 seeds, because their first read was a rebalancing copy. A tolerance of two standard deviations, assuming one mean length each, still failed 4 of 8
  seeds. Now a difference below 0.1% of the capacity counts only if the tile counts differ too.
- **The 90% limit is not exact.** The leader learns of a copy by its commit or the next heartbeat. With copies of 100 ms, a disk of 100 tiles got 104 instead of 90, and 136
  with instant ones. The excess is the copies in flight, and a real node refuses what does not fit.
- **The driver also places result copies.** The first version changed only the leader. `Separation` gives compute nodes the same order of domains.
- **A pass over a drain held back last copies.** Passes restarted only when a node changed its state. A pass over all tiles now also restarts when the number of last copies rises.
- **Drawing racks in the simulation** shifted every seed, and one of 500 then showed that repair by block took a disk's passing I/O errors for a lost block.

## The leader's work

1,000 nodes, on a shared machine at load 100; thread CPU time, three runs in one process:

| Work | Time |
|---|---|
| Classifying 499,500 sets, the most that two replicas can have | 12 to 58 ms |
| Classifying 10 million sets of three | 247 to 275 ms |
| Choosing the targets of one tile | 0.12 to 0.23 ms |
| Fair shares | 1 to 3 ms |

Checks used to run every 500 ms whatever their cost. They now wait 1 ms per 200 sets, unless a node changes its state or its grace ends; a reported
loss still starts repair at once. A step of a copying pass examines at most 65,536 candidates. `LargeCatalogBenchmark` with 2 million tiles on 1,000 nodes repaired
a node's 3,899 tiles with 3,899 copies; its longest event took 534 ms of wall time, before the first copy. Ten million tiles were not run.

A census is still one event, and each status request takes one. With three replicas on 1,000 nodes nearly every tile has a set of its own, so that is a pause of
a quarter of a second. Counts that are kept incrementally, or fewer distinct sets, would remove it.
