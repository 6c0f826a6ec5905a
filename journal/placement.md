# Placement, repair and rebalancing

## Problem

A query is as slow as its busiest storage node, so the tiles of any region and period have to be spread evenly. The same
choice decides which pairs of disks share tiles, and how many nodes take part in a repair.
[Failure domains and capacity](failure-domains.md) has the later work on hosts, racks and unequal disks.

## Spread

A numerical model, with 40 nodes and two replicas: the busiest node's tiles over the mean, averaged over 100 draws.

| Policy | 200 consecutive tiles | Every 20th of 20,000 tiles (one region of an orbit) | Distinct pairs |
|---|---|---|---|
| Independent random choice | 1.75 | 1.30 | 780 |
| Round robin | 1.00 | 20.0 | 20 |
| **Random without replacement, in rounds** | 1.09 | 1.31 | 780 |

Round robin resonates with the number of granules per orbit. Rounds keep its evenness in time, and are no worse than
random in space. On four real nodes, 4,476 tiles gave exactly 2,238 replicas each. Hashing the tile's position was not
built: it would even out the second column, but piles a hot region's repeated passes on the same nodes.

## Copysets

With scatter width S (the nodes with which one node shares tiles) and two replicas; formulas, not measurements:

| 40 nodes | S = 1 | S = 8 | S = 39 (chosen) |
|---|---|---|---|
| Two disks lost at once share tiles, S / 39 | 2.6% | 21% | 100% |
| Share of the archive lost then, 1 / (20 S) | 5% | 0.6% | 0.13% |
| Repair of 30 TB at 250 MB/s per source | 33 h | 4.2 h | 51 min |
| Read load on a dead node's partners, 1 + 1 / S | 2.0 | 1.13 | 1.03 |

For independent failures the exposure is S times the repair time, which is constant, so copysets help only against
simultaneous losses. They cost query time whenever one node is down, which is far more common. Full scatter was chosen.
**Two replicas tolerate one lost disk or host at a time; two lost before repair ends lose tiles.** `replica_count=3`
tolerates two.

## Repair

The leader keeps no repair queue. Each pass asks the catalog for the tiles whose replica sets are short, so a new leader
just carries on. A dead node's replicas stay recorded: if it returns, they count again after its inventory, and the
surplus is trimmed. Each node sends and receives two copies at a time while queries run, and eight otherwise.

Single runs on a shared 32-core machine at load 20 to 50, with four storage nodes and 4,476 tiles of 13 KB:

| Event | Time |
|---|---|
| Node killed, until counted dead | 2.2 s |
| From then until 2,238 tiles are repaired, with 5 s of grace | 8.0 s |
| Node restarted empty, until repaired (no grace) | 1.9 s after it was live |
| Empty node filled to 2,194 of a mean of 2,238 | 18 s |

These tiles are tiny, so the figures show the control path and not bandwidth. The throttle's effect on queries is not measured.

A node that returns empty gets only its share of the repair copies (518 of 2,253), and rebalancing then fills it, so most
of its tiles are copied twice. Repairing onto that node alone would copy them once, but at one disk's speed while they have
one replica.

Rebalancing samples the whole catalog at the rate that fills the deficit. The scan is in order of version, so taking the
first tiles would give a new node only the oldest period.
