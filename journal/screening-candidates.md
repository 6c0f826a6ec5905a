# Screening an upload's candidates

## Problem

The [duplicate check](duplicate-readings.md) made three full passes per pair, one pair at a time per node. 200 tracks of one day took 56 times as long as without it, and a grid of
162 million readings beside 32 stations failed ([K842](bugs/bug-K842-comparisons-scan-whole-tiles.md)). That cost was the reason for a limit of 32 candidates, which let duplicates pass
([K841](bugs/bug-K841-duplicate-beyond-32-candidates.md)). The conflict for [repeated readings](repeated-readings.md) also needs an exact count, where a sample had been enough.

All figures are from 6 cores of a shared AMD EPYC machine with a load average of 40 to 90, on which a loop that hashes a reading and tests one word takes 4 to 7 ns.

## Roofline

A track of 86,400 readings costs 64 ms of CPU with `--keep-both`, of which the client has 34. The target of 1.3 times leaves 19 ms.

| Case | The least work | Time |
|---|---|---|
| A grid of 162 million readings beside 1,000 stations | One chunk of 16,384 readings per station: a tenth of one pass | About 0.5 s, of 20 s |
| A track against one other | Each chunk is a whole orbit, so no bound excludes anything: one or two columns at 3 ns, and a probe at 4 ns or more, per reading | 0.6 to 0.9 ms, and two or three requests |
| A track against 32 | | 20 to 30 ms, without the requests |
| Each of 2,000 tracks against all earlier ones | 2 million pairs | 1,500 s, against 128 s for the ingest |

So chunk bounds settle grids and swaths. Tracks need something smaller than their readings to exclude most pairs, and even 32 exact comparisons exceed the target.

## The screen

`PartnerScreen` reads the upload's chunks that intersect a chunk of any of up to 64 candidates, in blocks of 131,072 readings, into a Bloom filter. The candidates' intersecting chunks are
probed with their times; those that pass with their latitudes too; those that pass again with all three. It has no false negative, so a pair that fails needs no further reading,
and a pair that passes sets `may_share_readings` even if the samples have no partner.

| Option | Verdict |
|---|---|
| Probe every candidate against one sample of the upload | Not built. It misses a small tile within a large upload, and one shared reading |
| Bounds per 128 readings, or a polyline per track | Not built. By an estimate, two orbits still come near each other in a third of all pairs, or more |
| An envelope per time slot instead of a hash | Not built. It suits only regular tracks |
| A filter by stages (chosen) | A candidate with other times costs its time column, which is a few KB |

Each row adds one change. 200 tracks went into one warm compute node, once per row, so the wall times are noisy; the CPU times are the compute node's.

| Version | CPU seconds | Seconds |
|---|---|---|
| The screen and sketches, with a filter of 1 MiB; 32 live and 32 pending tiles are read | 69.4 | 20.6 |
| A hash of three multiplications; pending tiles are read only if they would be among the 32 | 57.2 | 22.7 |
| A first level of 128 KiB, which stays in the core's cache | 40.8 | 19.5 |
| `compiler-directives.json` admits the comparison's loops to the optimizing compiler | 24.6 | 13.9 |

The wrong guess was cache misses. A probe took 35 ns, and a cheaper hash and a smaller filter helped only a little. The node compiles only listed packages with C2, and `io.kelvin.compute`
was not listed, so the old comparison had never been optimized either. The profile had shown that from the start: 191 of 4,343 top frames were inlined.

## Pairs that pass

- **`TilePair` reads only the chunks near the other tile,** if those have under half of a tile's valid readings. None of that tile's shares can then be a majority. Footprints and bins are built only if an
  identity or a position sample can use them (`omits_footprints`), and a stored tile's position hash is requested only if it is needed.
- **`SharedReadingCounter` joins exactly,** in blocks of 32,768 readings and over all varying variables. Forecast runs keep the sample: a run overlaps its predecessors almost wholly, and the join
  would cost more than the ingest for each. Values count as equal with under 1 exception in 4,096, since the sample would have missed those.
- A copy that differs only in a ninth variable was a conflict, and is none now.

The old and the new code gave the same nine predicates, from which the verdict follows, for all of 500 random pairs of windows of a lattice; 109 shared readings.
`TileComparerTest` keeps an exhaustive join as the reference, and passed with 600 pairs.

## Which tiles are read

| Option | Verdict |
|---|---|
| All that intersect | Quadratic, as above |
| Exclude by the catalog's sections | Not built. A section of a track is an orbit. Elsewhere the index excludes the pair for one request |
| Sketches in the log | Not built. 512 bytes would double a tile's memory, and earlier tiles would have none |
| Sketches on the compute nodes | Not built. The leader would name every pair, and each node read every tile |
| Sketches as a cache of the leader (chosen) | A pair costs a merge of two arrays of 128 keys. A tile without a sketch is read, and that comparison returns it |

The first design had rejected a MinHash, since a few bytes cannot show a small subset, and rounding changes hashes. Both hold. A sketch therefore decides only between tiles
within a factor of about 5 in size, and hashes cells of 1/16°. Tiles that only touch are always read, because a sketch misses a common edge.

The 32 most similar tiles are still read whatever their sketches, so that nothing is missed that was found before: a few shared readings, or the same granule with other positions.
That is what keeps tracks from the target.

## Sharing

`ComparisonQueue` grants memory to the waiting user who holds the least, and lets a user who holds nothing exceed the 16 MiB by a third. A group of candidates reserves about 5 MiB and uses up to four
threads, where one pair had reserved 14 MiB and used one. A cancelled upload's readers send no further request. `dataset check` sends batches that grow eightfold from one request, since the first
result can end a tile's check or bring its sketch. A reply names at most 256 comparisons.

## The original cases

One run each. 40 tracks of one day take 6.0 s against 5.6 s for different days, and 2.9 times the nodes' CPU time. The grid of 162 million readings beside 32 stations takes 9 s.

## What remains

This is the state before the [index of readings](reading-index.md), which removes the first item.

- **A small overlap among many tiles can be missed** ([K920](bugs/bug-K920-few-repeated-readings-among-many-tiles.md)): beyond the 32 most similar, one of under about 5% between tiles of similar size and bounds. So can any tile beyond 1,024 that no sketch decides.
- **Tracks cost more than the target;** see the [benchmark](../docs/benchmarks.md#overlapping-files). Among 2,000, the check adds per track 112 ms on the compute nodes, 27 on the
  coordinators and 26 on the storage nodes, against a roofline of 20 to 30 in all. Probes are half of the compute nodes' share. Reading fewer than 32 in a large set would cut most of that, and miss more small overlaps.
- **Tiles that state one platform and instrument** need footprints and bins even without a partner. Up to about 64 such pairs per upload still take three passes each, one at a time per node. This was not timed.
- **A small file among many large ones** reads up to 1,024 of them, and each large upload reads the small ones. The leader's work per upload grows with the tiles that overlap it.
- One pair of large tiles uses one thread, and each group reads the upload's index again. Each station that follows a large grid reads its index, which adds about 17 ms.
