# Running queries leave slow nodes, and grow

## Problem

A compute node that advanced was never evicted, kept its slices and finished them itself ([K535](bugs/bug-K535-slow-owner.md)). A query that was
accepted while one of four nodes was up stayed on it.

## Telling slow from busy

| Signal | Outcome |
|---|---|
| A query's throughput on the node | Rejected by argument: a node that serves other queries first looks the same |
| Scan time per reading, judged by each driver | Rejected by argument: one of 12 queries has too few tasks on a node to judge it in seconds |
| **The same, compared by each driver with its median node, and summed on the node** | Kept. A new query also learns the status when it opens its session |

The sum is a cumulative excess over twice the expected time, so a short pause does not count and healthy work clears it. What failed on the way:

- **One expected time, by readings.** In the simulation, where a job's time does not depend on its size, the status flapped, and seed 467 still timed out. A comparison
  now has a second estimate by task count, and a time between the two is no evidence. The expiry, a fixed 20 s at first, now doubles. With both changes the
  seed ends at 493 s instead of 1,011; they were not measured apart.
- **Comparing only tasks that had ended.** By estimate, a scan that 12 queries share would take a tenfold slower node 30 s. Scans now report their chunks after 0.5 s.
- **Tasks for a slow node only while the driver's queue was long.** Beside other queries nearly all tasks are sent at once, so a node that had once been three times
  slower kept that status through whole runs. The rule now counts unfinished tasks. It came after the figures below.

## Leaving

Eviction alone would redo the node's share. So the node first only loses its waiting tasks, its turn as an owner, and new bindings: those go to a substitute partial on
another node, without reserved memory. Pairs that are bound stay bound, so coverage stays disjoint and no new rule is needed for exactly-once. Eviction follows once
the query has waited only for that node for as long as the redo would take, which at most doubles the better choice.

Seed 467 of the compaction simulation later showed two gaps, on two nodes of which one was measured as four to seven times slower. Queries took 310 s, and the last did not end in time.

- **The status expired while the node only finished slices,** which no comparison measures. It then counted as fast for minutes. A node now reports an expired status, and gets tasks but no slices until one has been compared.
- **The query never counted as waiting only for the slow node,** because the other node had slices of its own queued behind those that fetched from it. Only a node's first slice counts now.

With both, the seed's last query ends at 380 s of virtual time; they were not measured apart. The same trace had [a livelock of preemption](fair-shares.md#a-victim-took-its-memory-back), and with that fix too it ends at 262 s.

## Growing

An added node is opened like a replacement, and steals tasks. The driver first raises its plan's memory for the larger node count. Growth stops while any query is
queued, since it bypasses the leader's queue. Open slices keep their homes, so under `partitioned` an added node scans but holds nothing until the next pass.

## Measurements

`benchmarks/recovery.py --tiles 144 --seconds 24`: 12 queries on 8 compute nodes of one core, one run per fault, healthy waits of 24 to 32 s. A slowed process runs for
a tenth of the time. The machine had a load of over 100 on 32 cores, which moves waits by 25%, as the ratios below 1 show. Every result had the healthy bits.

| Fault | Wait over the healthy one, worst | Within 1.15 times plus 3 s |
|---|---|---|
| A compute node slowed, with the drivers on it | 1.04 | 12 of 12 |
| A compute node killed | 0.80 | 12 of 12 |
| A storage node slowed | 0.78 | 12 of 12 |
| The leader slowed | 1.05 | 12 of 12 |

The earlier engine was not run with slowed nodes, and neither were slow links. Under that load, nodes that shared their core with other programs were also avoided.
