# What locality costs on one machine

## Problem

Regions, the disk cache and tile format 2 save storage bandwidth. On the peer set-up the limit is CPU time, and at `21ff84f` the archive day took
39.7 s against the release's 33.4 s. The goal was half the release's time. **It was missed.** [The last section](#after-further-changes) has the present state.

## Where the time goes

The archive day at scale 1 and seed 3, on 16 idle vCPUs without AVX-512. Core-seconds; each is the median of three alternating runs.

| | Warm, no cache: `d6359ce` | `0200db1` | New nodes, cache: `d6359ce` | `0200db1` |
|---|---|---|---|---|
| Workers, with express threads | 208 | 242 | 220 | 266 |
| Query event loops | 24 | 33 | 33 | 55 |
| Compute nodes' bulk I/O and cache disk | 40 | 46 | 43 | 54 |
| Compute nodes' compilers | 16 | 13 | 63 | 49 |
| Storage nodes | 29 | 77 | 31 | 39 |
| Clients | 44 | 60 | 43 | 64 |
| All processes | 400 | 511 | 481 | 591 |
| Tasks | 18,100 | 24,200 | 18,600 | 25,400 |

| Increase | Causes, from profiles on a busy machine |
|---|---|
| Storage nodes | Timers take a fifth, as under [BBR's pacing](transport.md), which the release avoided on loopback. Bucket selection takes another fifth. Regions also cut reads into shorter ranges, which was not measured apart |
| Workers | Bounds checks on vectors ([12% of the scan](archive-scan.md#the-scan)) and refined coordinates (9%) |
| Clients | Syncing the output (40 ms for 98 files), the HTTP and JSON libraries, and profiling for C2 (10 to 20 ms) |

The 12 public queries have another cause. They use 52 core-seconds against 47, but keep the cores 62% busy against 94%. With 11 other queries, a node
is sent up to 94 tasks of each, which is all of them, and a sent task cannot be stolen. The four global queries stole 9 of their 1,098 tasks. On 8 nodes
of one core, the workers' time was 1.6 to 3.6 s per node, and three nodes were idle for the last third.

Without the cache, half of a node's remaining tasks then stayed with the driver. In three alternations that took the 12 queries from 5.17, 6.23 and 4.87 s to
4.52, 4.01 and 4.10 s, and their reads from 6.8 to 7.8 GB. [Recalling tasks](task-recall.md) has since replaced that rule.

## Changes

Measured on 8 vCPUs of a machine with a load of 25 to 115. "The scan" is one thread that scans and accumulates a sample of each of the day's
queries, with the variants sharing cores. The first guess was that the decoder explained the regression; it explains about a sixth.

| Change | Gain by itself |
|---|---|
| Refine in vector passes around one short scalar loop | The scan of events and tracks: 11% of it to 8% |
| List buckets without a bit set, and copy them from an array | `selectBuckets`: from 13% of a storage node's I/O threads to 8% |
| Those two, and the index's values read as words | That scan: 7.71 to 7.11 ns a reading, but **only 9.03 to 8.89 with AVX2** |
| Refine only the needed buckets of a cached column, which has all | Refining had taken 30 core-seconds with the cache, and 14 without. Not measured apart |
| Slices grow until each node has one | Not measured apart. A first version (`ff89ec9`) cut a day's 9,604 slices to 3,992, and a command with 45 slices from 301 to 218 ms in separate series. It would have lengthened the merge on hundreds of nodes |
| Compile thresholds x 25 in the command line, instead of 5 | With x 20, three queries: 176, 218 and 243 ms to 156, 213 and 218. 170 MB over TLS: 3.6 to 3.7 s |
| A thread per four synced files | Not measured apart |

## Vectors that were allocated in some runs

One or two of 8 nodes had several times the collector's time of the others. In those JVMs `decodeAverageStrip` allocated its four loop-carried vectors in
every iteration, and **the whole scan took 1.4 times as long** for as long as it was observed. The compilation log showed that C2 had compiled it without a C1
profile. It then had no speculated type for `intoArray`, whose shared profile has two species.

| Attempt | JVMs in which a predictor allocates |
|---|---|
| No arithmetic on half-width vectors (kept: it ended the allocation in two other kernels) | 4 of 36 |
| That, with loop-carried vectors only as arguments inside the loop | 5 of 24 |
| `-XX:Tier0ProfilingStartPercentage` raised, by itself | 4 of 36 |
| **The first, with `ZERO.or(vector).intoArray` after the loop** | 0 of 36 |

## Rejected

Compiler variants ran side by side in one cluster, two compute nodes each. Core-seconds of the compilers, and then of the event loops and I/O threads, scaled to 8 nodes:

| C2 also compiles | First day | Second, without the cache | Third |
|---|---|---|---|
| Nothing more (kept) | 45, 96 | 11, 98 | 9, 108 |
| The executor's code per chunk | 61, 95 | 10, 100 | 12, 108 |
| That, and the JDK's collections and buffers | 67, 88 | 14, 93 | 10, 98 |
| Nearly everything | 133, 81 | 47, 80 | 25, 86 |

The last would repay itself in about a week, but a node of 256 MiB lacks the memory.

| Option | Result |
|---|---|
| Huge pages for the payload arena | 2 to 3 of 300 core-seconds, within the noise |
| A pass of loads before the sum in two doubles | 1% of the scan of events and tracks |
| A predictor strip of two vectors, for the rows of points | 1% of that scan |
| Listing few refined readings without vectors | 0.7% of it with AVX2, and nothing with AVX-512 |
| Reno between nodes | Not restored: it gained nothing on [separate machines](deadlines.md) |
| Huge pages, a fixed archive address or no container support in the command line | No gain |

## Ingest

In one thread, encoding takes 41 ns a reading against the release's 40, and validating 23 against 15. Half of that difference is the position hash.

## After further changes

`70fb0de` has [task recall](task-recall.md) and the work on [the scan](scan-structure.md), [the accumulators](accumulator-costs.md) and the results. Seed 24, warm and without the cache;
medians of three alternating runs on 16 idle vCPUs without AVX-512.

| | `d6359ce` | `70fb0de` |
|---|---|---|
| The day, s | 26.9 | 28.5 |
| Core-seconds: all processes | 420 | 443 |
| Compute nodes | 331 | 309 |
| Of those: event loops, bulk I/O, compilers | 25, 43, 26 | 32, 43, 14 |
| Storage nodes | 32 | 71 |
| Clients | 44 | 51 |

The ratio of the days fell from 1.29 (33.2 s against 25.8, seed 3) to 1.06. The storage nodes now account for more than the whole difference. With Reno as the system's
default they took 95 core-seconds instead of 124, in single runs on a loaded machine. That option stays deleted, since separate machines showed no gain.

New nodes with the cache were not measured again. At `0200db1` they took 38.7, 39.5 and 36.0 s against 32.2, 28.8 and 31.1, with a p95 of 4.07 s against 5.23.

## In 0.5.0

0.5.0 keeps Reno on loopback and `node.loop_core`, and gives each region whole tiles. Every fourth granule of `swath` (1,119 files) ran on the peer set-up,
on 16 vCPUs with AVX-512 of a machine with a load of 61 to 130. Two clusters stayed up and their rounds alternated. Core-seconds of a round of the 12 queries,
each the median of seven; all versions gave the same digest. Wall times were meaningless at that load, and equal runs differ by about 5% in CPU time.

| | `4cb9b28` | `846ce79` | `4cb9b28`, second series | 0.5.0 |
|---|---|---|---|---|
| All processes | 18.0 | 17.0 | 17.2 | 18.2 |
| Workers, with express threads | 6.8 | 6.1 | 6.1 | 6.7 |
| Storage nodes | 1.26 | 1.73 | 1.38 | 1.16 |
| Compute nodes' compilers | 0.6 | 0.7 | 0.5 | 1.0 |
| Clients | 3.4 | 2.9 | 3.5 | 3.6 |
| MB read | 2,368 | 1,809 | 2,400 | 1,842 |
| MB merged | 161 | 147 | 121 | 309 |
| The queries' peak accumulators, summed, MB | 260 | 275 | 249 | 416 |

- The storage nodes' excess is gone. Reno and the disk queue came together, so neither's share is known.
- `846ce79` was not slower than the release in CPU time here. The 3.8 s above were on a processor without AVX-512, with four times the readings.
- Twice the bytes are merged, presumably because regions of whole tiles overlap more. Disabling work stealing left that at 243 and 296 MB.
- A quarter of the readings on the same grids overstates every cost per cell fourfold.

With `replicated`, in two series of three rounds each:

| | Workers, core-seconds | MB read | MB merged |
|---|---|---|---|
| Everything enabled | 6.9, 6.7 | 1,907, 1,850 | 312, 260 |
| Without sparse blocks | 10.6, 10.2 | 1,946, 1,839 | 799, 817 |
| Without shared scans | 6.8, 7.7 | 2,493, 2,493 | 250, 303 |

The workers' profile is flat, and no change followed from it. These are the shares that grew; none of the remedies was built.

| Share of the workers' samples | `4cb9b28` | 0.5.0 | Possible remedy |
|---|---|---|---|
| Mapping cells to a sparse block's slots | 0 | 5.7% | Start dense where the plan expects many readings per cell |
| Importing partials; exporting them takes as long in 0.5.0 | 3.2%, with contributions | 4.5% | Key regions by section while reads come from the page cache |
| Opening a chunk's decoders | 3.3% | 5.4% | Decode from the received buffer, without the copy |
