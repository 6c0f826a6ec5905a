# The disk cache

## Problem

In one archive day, storage sent the archive 7.5 times over, and its links were the bottleneck. The target allows caches of one sixth of the
stored bytes, starting empty: about 49 MB on each of 200 nodes, in entries of 2 to 60 KB that are needed about 8 times each on average.

## Policy

The trace is every column chunk that the 240 queries selected on every 7th tile of the archive at scale 1, seed 1: 12.3 GB, of which 1.57 GB
are distinct. A Python model gives each of 200 nodes one region of equal chunk count per dataset, and 17% of the distinct bytes in all. It runs
the queries one after another, each in random order, without indexes or shared scans.

| Policy | Byte hit ratio | Bytes written per byte needed |
|---|---|---|
| LRU | 16.4% | 0.84 |
| Frequency, with counts of uncached entries too | 25.9% | 0.12 |
| **The same, admitting only a count that is over 1 higher** | **26.7%** | **0.06** |
| Over 2 higher | 26.6% | 0.05 |
| The chunk's count times the column's share of the dataset's reads, margin 0.5 | 26.2% | 0.12 |
| Three blends of the entry's, the chunk's and the column's counts | 25.6 to 26.1% | 0.12 to 0.14 |
| The whole day's counts, known in advance | 32.4% | 0.06 |
| Evicting the latest next use, known in advance | 44.8% | 0.32 |
| The chosen policy with 4 and 16 smaller regions per node | 28.2%, 28.5% | 0.06 |

The margin matters because a candidate's count includes the running scan, and a victim's may not yet: without it, a scan evicts what it is about
to read. The guess that pooling counts by chunk and by column would reduce their noise was wrong. All chunks of a node see the same few queries,
so pooling adds little information. Smaller regions help because a node with a hot region has no more capacity than one with a cold region.

Caffeine was not tried. Its counters stop at 15, and its admission has randomness that the seeded simulation cannot inject.

## Layout

| Choice | Rejected, by reasoning |
|---|---|
| One file, allocated by best fit in up to 4 spans per entry; a job's adjacent spans take one system call | A file per entry costs an open per 20 KB. Pages of 4 KiB would waste a tenth. A log needs compaction to keep frequent entries |
| `pread` on separate threads | A mapping counts as resident memory, and a failing disk would crash or block a worker |
| An entry is a run of chunks of one column, of up to 1 MiB | An entry per chunk needs gigabytes of metadata per terabyte |
| Empty at each start | Keeping it needs a stored format, and proof that an old disk belongs to this catalog. A running node empties it when its lineage changes |
| Parsed indexes outlive their queries, in an eighth of the limit | At first they did only if the limit was 32 times their memory, which spared the links. On a hard disk an index costs a seek |
| `"cache": false` also writes nothing | Such a query would pay for writes that it cannot use |

## Cost

The same tiles and queries on 2 storage and 4 compute nodes of one overloaded machine.
One run each; all 240 results were equal.

| `node.cache_bytes` | GB from storage | Storage nodes, CPU s | Compute nodes' network threads | Their event loops | Their cache threads |
|---|---|---|---|---|---|
| 0 | 9.4 | 13.8 | 19.0 | 16.6 | 0 |
| Unlimited | 1.8 | 8.0 | 16.1 | 18.5 | 5.1 |

Over loopback the cache saves bytes and no time: the day took 14.9 s without it, and 15.2 s with it.

## Restores and memory

The first design assumed that blob ids never repeat, because they grow with the clock. A restore after one election with a fast clock disproved
that, and the catalog now avoids it, but a stale index would be a silently wrong grid: it has the checksums of the stale column chunks. So a
node empties the cache and its kept states before it registers with another lineage.

| Option | Verdict, by reasoning |
|---|---|
| Only empty the tables | A read that is in flight puts its bytes back |
| Also end the running queries | It changes what a restore does to sessions and their fences |
| **A generation in each query's access to the cache** | Chosen. Earlier queries go on, and neither read nor fill it |

The cache's memory was at first beside the buffer pools, and the table of kept states beside the budget. Both now count as part of the index
pool that tasks leave free, and the indexes yield first.

## Not solved

- A read of buckets reserves its expected length, and at least a quarter of the column chunk. Readings on cell edges can need all of it. The limit
  on direct memory has room for that, but the task pool does not count it.
- The [prefetch of waiting tasks' indexes](task-batches.md) went with the old reader. It saved 6% of the CPU time outside the workers when tasks lacked a few
  small indexes each. Retained indexes replace it for repeated reads of a tile, but not with `"cache": false`; that was not measured again.
- Admission counts bytes, although a small range saves as many seeks as a large one.
- Metadata takes 144 bytes per entry from a fixed share of the heap. A node of 16 GiB addressed at most 600 GiB, so nodes above 2 GiB now give it
  a fortieth of their further memory.
- A job reads a range again that a job with a later deadline is reading; [late-sharing.md](late-sharing.md) has the other order.
- A cache disk that is slower than the network is used as long as each read takes under 1 s.
