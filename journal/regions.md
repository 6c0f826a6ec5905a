# Stable regions

Keys have since been given to [tile units](tile-units.md) instead of sections. The measurements here are of sections.

## Problem

Commit d6359ce placed each query's tasks at the homes of its slices. The same chunk went to another node for every query, so nothing could be
cached, and only queries with equal boxes shared reads. Under load its reservations shrank until tasks sent their readings to other nodes.
On 51 machines the archive day read 110 GB of a 15 GB archive, and shuffled 12 GB.

## Cutting a dataset

| Option | Verdict |
|---|---|
| Hash of the tile | Stable and balanced, but every node then touches every cell of every query |
| Equal-weight quantiles of a space-filling curve | Balanced, but any ingest moves every cut, and with it cached bytes |
| Cuts frozen in the catalog | Needs a stored format, and a policy for cutting again |
| **Leaves of a binary trie over Z-order keys** | Chosen. A leaf is split while it is too heavy, so new tiles change only the regions that they fall in |

These were compared on paper. Leaves differ in weight, which several regions per node even out. A key ends in a hash of the tile, so a
site with thousands of scenes can still be split. The leader derives the trie from a sample of tiles that is chosen by hash; its
successor gets nearly the same one, and nothing is stored.

Regions take nodes by rendezvous hashing with a bound on each node's count. Dead nodes keep their regions in the assignment. Their tasks
follow each region's order of preference, so they spread over many survivors, and no other region moves. The same order serves spill-over:
a node takes a bounded share of a query, and the excess goes to the same further nodes each time.

Tasks are cut by the same trie and then by the bits of their times, not by the query's box. So the tasks of two queries coincide or nest.

## Memory

With tasks fixed by region, a node cannot choose which slices it touches. Flushing cold blocks to their owners would split a partial's
contents from its coverage, on which [exactly-once](exactly-once.md) rests. Instead blocks are [sparse](sparse-blocks.md), and cold ones go to
the node's own disk, where they remain part of the partial. Under 1 GB is spilled in a day on 243 machines.

Slices no longer spread the scan, only the merge. More of them cost more fetches and fewer a longer merge each, so their count grows with the
square root of the accumulator's size. It exceeds the node count only once slices have their largest size.

## Measurements

The archive day at scale 1.2, seed 1, on 3 + 8 + 40 machines with storage capped at 400 Mbit/s and caches of one sixth. Single runs; all
240 results of each equal those of d6359ce.

| Build | Total, s | p50 | p95 | Longest | Least-reading fifth, p50 | GB from storage |
|---|---|---|---|---|---|---|
| d6359ce, twice | 279, 279 | 5.5, 5.8 | 45.5, 39.6 | 271, 270 | 2.0, 2.5 | 110 |
| Regions, sparse blocks, cache, joint jobs, packed index | 184 | 7.6 | 19.2 | 34.6 | 3.2 | 68.6 |
| And [storage priority](storage-priority.md), [bucketed coordinates](read-volume.md) | 137 | 6.1 | 13.1 | 27.5 | 3.7 | 52.1 |
| The same with 8 regions per node, not 2 | 139 | 6.4 | 12.0 | 28.1 | 3.5 | 52.0 |
| 2 regions; any overlap joins a job; the cache counts each task's use; 1 slot | 129 | 6.0 | 12.8 | 27.0 | 1.9 | 45.7 |
| The same with 3 slots | 123 | 5.6 | 12.0 | 27.2 | 1.6 | 46.6 |

Eight regions per node gained nothing, because compute nodes are not the limit. They merged 6.8 GB instead of 4.0, in 67,000 tasks instead of
44,000. Regions of chunks instead of sections were not built, for the same reason.

## What the cache and sharing can give

A trace-driven model of scale 1 on 40 nodes, where the queries need 69.1 GB in all:

| Policy | GB from storage |
|---|---|
| Sharing only | 48.7 |
| A frequency-based cache of one sixth only | 46.5 |
| Both | 36.2 |
| Both, counting each task of a job as a use | 34.5 |
| Frequency as a product of the column's and the position's | 33.8 to 34.2; not built |
| Frequencies known in advance | 31.5 |
| An unlimited cache | 10.5 |

So a better cache policy has at most 9% left to give. The engine reads 39 GB per unit of scale on 51 machines and 42 on 243; the model
has no reads in flight, which later tasks cannot join.

## Wrong guesses

- Regions alone were expected to make queries share. Without a queue there is nothing to join: on 16 local nodes with fast storage, 8.5% of the
  readings were shared, against 35 to 39% with capped storage.
- Requiring a third of a task to overlap a job saved 2% of the bytes in the model, and raised its p95 from 9.5 to 11 s.
