# Shared scans

[Regions](regions.md) and [deadlines](deadlines.md) have since replaced the common task order, the matching of equal boxes and the
waiting for other queries. The joint job and its failure rules remain.

## Problem

Four of the 12 public queries cover the globe. They selected 3.5 of the round's 4.5 billion readings, from a dataset of 1.17 billion, so
each coordinate was sent, checksummed and decoded three times. At full size storage egress is the limit, and several products of one
region, submitted together, are an ordinary workload.

An earlier estimate put the gain of sharing at 7% ([coarse coordinates](coarse-coordinates.md)). It assumed a cache, which saves only the
transfer.

## Options

| Option | Verdict |
|---|---|
| A cache of compressed bytes on each compute node | Not built. It saves the transfer but not the decoding, and needs the queries on the same nodes anyway |
| A cache of decoded columns | Not built. At 6 bytes a reading it needs 7 GB here, and reading it from memory costs about as much as decoding |
| One driver for several queries | Not built. Cancellation, memory, fencing and recovery would all span queries |
| Sharing single chunks between unrelated tasks | Not built. A task would be applied piece by piece, so a failed read would spoil its partials |
| **Tasks that coincide, grouped by the executor** | Chosen. Drivers stay independent, and no rule of [exactly-once](exactly-once.md) changes |

## Design

Three things must agree between queries that know nothing of each other.

**The tasks.** Cutting along the block curve at equal work gives each query its own cuts. `SharedScanOrder` divides the box into regions of
at most 22.5°, and gives each section a key: its region along a curve, then its tile's time. It cuts by bisecting the keys' bits, so the tasks of
two queries are equal or nested, whatever their task sizes and time ranges. The price is uneven tasks, about 65% full on average, so only
queries of at least 9 tasks per core use the order.

**The node.** A slice's home follows the query's own blocks, of which a 1° grid has a few dozen. These tasks wait instead in equal runs of the order, over the
nodes sorted by id. That needs a plan in which any node may hold any slice.

**The time.** Queries start a few hundred milliseconds apart. When the fair queue picks a task, and a comparable query is behind by at
most 40% of the node's run, that query gets the turn (`ScanMatcher`). The one ahead is charged for it, so third parties lose nothing, and it
gives away at most 64 turns plus two per task of its own, so it cannot starve. Queries whose sizes differ by more than 8 times do not
share, since the smaller would advance at the larger one's pace.

A job reads the union of the columns, decodes each page once, and passes it to each query's scanner.

| Hazard | Rule |
|---|---|
| A job holds one query's partials while it waits for another's memory | A task whose partials are not ready is scanned later, alone, from the same bytes |
| A tile that only one query needs is unreadable | After a failed read, each task is tried again alone |
| One query's accumulator runs out of memory in the middle of a page | Its sink records the failure and drops its further batches |
| A shared job's time miscalibrates the cost model | It is not recorded |

## Measurements

| | Alone | Shared |
|---|---|---|
| Queries 01 to 04: bytes read | 6.2 GB | 3.8 GB |
| Their readings that were scanned together with another query's | | 91 to 96% |
| Their decoding, mapping and accumulation in one thread, extrapolated from a thirtieth of the chunks | 8.95 core-s | 6.41 core-s |
| A round of the 12 queries on 8 busy vCPUs, one run each | 61 core-s | 53 core-s |

[Benchmarks](../docs/benchmarks.md#the-12-public-queries) has the switch timed by itself on an idle machine.

A job also scans its chunks in Z order of their centres, not tile by tile, so that their cells are still in cache. By itself that changed
the one-thread figure for queries 01 to 10 from 15.3 to 13.6 core-seconds. In a cluster on a busy machine, the gain was lost in the noise.

## Mistakes

- The search for a query that is behind first looked at all of its waiting tasks, so a late query with a deep window held up one that was far
  ahead. A unit test found it. It now looks at each query's first task.
- Only waiting tasks can be matched, and the drivers' windows were as large as the executors' slots. Deep windows for every large query
  restored sharing but left less to steal. A window now deepens once the node reports a shared task.
- With [larger tasks](task-size.md) on 1-core nodes, sharing fell to 58 to 86%. The windows shrank for the last tasks, which were now a larger
  part of a run, and a job had room for only four nested tasks. With the windows kept deep and two cores, it was 92 to 96% again; the two
  causes were not separated.
- The limit on the ratio of sizes first used the planner's predictions. About one round in six then read 8.5 GB in place of 7.8, and the
  predictions of two such queries were seen to differ by 5.7 times, for twice the readings. The limit now uses the uncalibrated cost.

## Limits

Queries share only if their boxes are equal. The regional queries read 4 GB, of which an estimated 2.4 GB overlap other queries. Sharing
those would put a region on the node that a global query gives it, and so a regional query on one or two nodes.
