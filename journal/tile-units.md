# Whole tiles per task and region

## Problem

[Regions](regions.md) were keyed by sections, 16 to a tile. A tile's sections went to different tasks, nodes and replicas, so a disk saw 30 to 120
ranges of 10 to 100 KB per tile and query. A hard disk serves about 150 requests a second. Every earlier benchmark had kept the tiles in memory, and
hid this. On emulated disks, 846ce79 took 372 s for 60 queries of the archive day, where 4cb9b28 took 128 s.

A queue per disk, which coalesces waiting reads, removes most of the requests. It cannot join those that arrive at different times or replicas.

## Options

| Option | Verdict |
|---|---|
| One replica and one request per tile and job, with tasks of sections | Slower in a prototype: 152,000 requests for 24 queries against 105,000 |
| Whole tiles without the disk queue | 181,000 requests in that prototype, so the two only work together |
| Whole tiles always, in tasks of any size | The prototype's form. A task could exceed the task pool, and any duplicate or retry the holder's buffers. One large tile would occupy one core of an idle cluster |
| Whole tiles, cut to the limits of a contribution | Not built. On a node of 256 MiB a fine grid allows 0.4 to 1 million readings, so a column's read would be mostly seeking, for the sake of attempts that are rare |
| Keys from the sections that a query selects | Not built. It needs nothing of the catalog, but two boxes would send one tile to two nodes, and neither share nor cache it |
| **Units from the catalog, cut by the planner, and bound a few slices at a time** | Chosen |

## Design

**The key.** `TileUnits` groups a tile's consecutive sections into units of about 4 million readings. A unit's key is that of its middle section,
and depends on the tile alone. The regions are built from the same keys. Nothing is stored.

**The size of a task.** A part of a unit costs a read per column, so the rule of [task sizes](task-size.md) applies with the disks' time as the overhead.
Compute nodes learn that time from the responses to their reads. From a page cache, a unit is cut into ordinary tasks, which keep its key and so its node's cache.
Until a disk is measured it counts as a hard disk: the first queries of a day are planned together, and the wrong guess costs 65% there and 7% in the other direction.
A part's input is at most 3/8 of the task pool per core, so that one is read while another is scanned.

**The merge.** A node now holds replicas of its regions plus half a tile around them. The cost model has a term for the busiest disk's seconds.
If the work for replicas is large enough to matter, the planner also cuts the query by sections, and takes that plan if it is predicted to be 1.25 times
as fast, plus 1 for each other query on a node. For 400 tiles of 90 degrees on 20 nodes and a grid of 0.1 degrees, the model gives:

| Storage | Units | Sections |
|---|---|---|
| 8 ms per read | 1.26 s | 16.7 s |
| 20 microseconds per read | 0.120 s | 0.102 s |
| Merged | 424 MB | 180 MB |

So sections win only from memory, and by little: at most 1.5 times in 18 cases with tiles of 120 degrees.

**Contributions.** A task of a plan by regions adds to its own node's partials, and needs no buffer for its readings. A duplicate, a retry on
another node, or a scan in parts does. The driver therefore binds only as many remote slices to one attempt as fit in a contribution, and runs the task again for
the rest; coverage is per task and slice, so [exactly-once](exactly-once.md) is unchanged. A scan in parts that lacks memory asks for the same, instead of failing.
Where readings are not combined, even one slice's contribution is unbounded, so there a part keeps the limit on rows.

**Stragglers.** A task can wait for seconds in a healthy disk's queue, and a second copy would only lengthen that queue. The prototype had no duplicates at all.
Now a node reports whether one of its reads is pending at a disk with a backlog of 100 ms or more, and the driver counts a task's age from the last such report.
A paused node reports nothing, and a slow one has finished its reads, so both still get duplicates. A slow disk is left to hedged reads.
A node with a slow link that also waits for busy disks gets none until those calm down.

## Measurements

The archive day, seed 31, with tiles of real size, on 3 + 8 + 40 nodes on one machine of 32 AMD EPYC cores. Alternating runs, all with the right digests.
The middle row is the same build with each section as its own unit.

| 60 queries on emulated hard disks | Total, s | p95, s | Disk requests | GB from disks | GB merged |
|---|---|---|---|---|---|
| 4cb9b28 | 87.9, 87.8, 86.9 | 46.0, 47.7, 41.8 | 104,000 | 14.7 | 0.3 |
| With the disk queue, regions and caches | 27.7, 26.8, 26.6 | 10.1, 10.3, 10.3 | 31,000 | 15.1 | 0.2 |
| **And tile units** | 18.6, 15.1, 16.2 | 6.7, 6.1, 6.9 | 16,700 | 13.2 | 0.5 |

By themselves, units gain 1.65 in total time and 1.5 in p95. None of their 2,700 tasks a run got a duplicate.

| 240 queries from memory, with links of 400 Mbit/s | Total, s | p95, s | GB sent | GB shared | GB cached | GB merged |
|---|---|---|---|---|---|---|
| 846ce79 | 89.1, 88.9, 89.2 | 10.1, 10.0, 10.4 | 34.2 | 8.7 | 13.9 | 1.3 |
| With the disk queue and tile units | 95.0, 95.5 | 11.5, 10.8 | 36.9 | 5.5 | 12.8 | 2.4 |

A third run's figures were lost. Where links are the limit, the price is 7% in total time and 7 to 14% in p95.

## Wrong guesses

- The merge was expected to be the price. It doubled, but it is 2.4 GB between compute nodes, whose links are idle. The loss is in the 3 GB that queries no
  longer share. Larger tasks probably leave less room in a joint job, and wait less in the queue where they would meet; the two were not separated, nor the disk queue's part.
- The planner cannot see that loss, because it prices one query at a time.
