# Sparse blocks, and the accumulators on a mixed archive

## Problem

Tracks and clustered points fill a few percent of the 1 MiB blocks that a node touches. Each block was allocated, scanned for export and
finished in full, and a task's rows were combined only once they outgrew a block. The aim was also to halve the accumulators' CPU time.

## Method

One thread scanned 3 of every 7 tiles of the archive day at scale 1 for all 240 queries. Each dataset's chunks were cut into 40 regions along a
Z-order curve. Five regions acted as holders, and one owner imported and finished their pieces: 741 million readings and 293 million cells.
That is 14 times fewer readings per cell than at scale 6, so it overstates the costs per cell. Each call counts with its least time of three
rounds, which leaves out the collector. The shared AMD EPYC had a load of 30 to 55 on 32 vCPUs, and totals vary by about 5%. All variants gave
the same checksum of the results.

## Result

Milliseconds; the two builds alternated by query in one process, three processes each.

| | Add | Export | Import | Finish | Total | Total with AVX2 |
|---|---|---|---|---|---|---|
| Before (a4c0c72) | 2,677 to 2,757 | 644 to 650 | 417 to 459 | 1,153 to 2,034 | 4,995, 5,820, 5,703 | 5,556, 5,655, 5,726 |
| After | 2,692 to 2,834 | 457 to 477 | 355 to 392 | 147 to 154 | 3,652, 3,823, 3,755 | 4,105, 4,039, 4,096 |

| Before, after | Events | Scenes | Swath | Tracks | All |
|---|---|---|---|---|---|
| Holders' memory, MB | 2,322, 1,154 | 1,099, 224 | 1,337, 593 | 916, 56 | 5,674, 2,027 |
| Pieces, MB | 314, 193 | 54, 33 | 218, 136 | 11, 6 | 597, 368 |
| Time in the run with the least gain | 2,381, 1,781 | 815, 630 | 1,183, 909 | 617, 333 | 4,995, 3,652 |

The gain is a quarter to a third, not a half. Adding did not get faster: the map costs what the smaller arrays save.

A dense `count` takes 0.5 ns per update. With 337 million runs and about 2.5 arrays each, the roofline for adding is about 400 ms. The gap is
spread over many scalar passes of 0.5 to 1 ns, and over cache misses: points on one fine global grid come in batches of 112 for hundreds of
blocks, and take 50 ns a reading, against 4 to 6 for the same product on a regional grid. One record per cell in place of one array per accumulator
might cut those misses by up to two thirds; it was not built.

## The map from cell to slot

The accumulators are the dense ones, indexed by slot. A run is looked up once.

| Map | Add | Holders' MB |
|---|---|---|
| None, in the same two comparisons | 2,777, 2,845 | 5,674 |
| Hash table; each doubling merges into new accumulators; dense from 1/16 of the cells | 3,790 | 2,538 |
| Two-level table; doubling copies the arrays; dense from 1/8 | 3,397 | 1,954 |

The table was still a sixth of the profile, because its branch depended on a load that missed the cache. Lookups now have a pass without
branches, and only the misses are inserted. One such pass per batch was wrong for tracks, whose new cells repeat within the batch: their
`count` took 63 ms against 16 dense. With one pass per 64 readings it takes 23.

The thresholds hardly matter for time. On half of the queries:

| Dense from | Never sparse | 1/8 of the cells | 1/32 | 1/8, or 8 times fewer lookups | Both |
|---|---|---|---|---|---|
| Total | 2,647 | 2,754 | 2,771 | 2,697 | 2,684 |
| Holders' MB | 3,129 | 1,221 | 1,897 | 1,460 | 2,015 |

So with a fast finish, sparse blocks save memory and not time. In a later run swaths took 975 sparse against 911 dense, and scenes 645 against
719. Turning dense earlier when whole pages fill gave 1,820 against 1,908, but 2,185 against 2,135 with AVX2, for a fifth more memory; it was dropped.

## Other changes, each by itself

| Change | Effect |
|---|---|
| Pieces as frame-of-reference columns | 38% fewer bytes. Exporting a dense block takes 1.2 to 2 times as long, and up to 3 times for a histogram. Merging two local stripes takes the same path, and lost its vector addition of counters |
| Vector kernels in `finish` | 853 to 149. The scalar loops took from 2 to 20 ns a cell for the same query in different processes |
| `best` encodes further words only for winners, and compares with the maximum of the run | With the map: tracks 76 to 52, scenes by NDVI 105 to 76, swaths 277 to 221; events 177 to 188, and scenes by time, where every reading ties, 140 to 159. With AVX2 only swaths gain |
| Maxima of float64 by run | Tracks' relief: 102 to 65 |
| Both doubles of a sum merged in one update, counters in a loop without calls | Import: from 0 to 30% less, near the noise |
| Listing a mask by vector compression | Export: 267 to 238; with AVX2 273 to 246 |

| Tried without gain | Result |
|---|---|
| Checking every fixed-point addition, to delete the headroom | Events: 1,584 against 1,457. Checking wherever a scan is due within 16 readings per cell: 147 against 120, for all sums; the "After" row above still has this |
| Collecting a block's small batches in 16 or 64 KB of rows | Events: 1,685 and 1,541 against 1,651, with up to 64 KB more per block |

## Combining before sending

A task keeps its rows, which its reservation covers. Before sending it combines them in a sparse block, and sends the smaller form. Combining
from the start would save encoding the rows, but with one reading per cell both the memory and the piece exceed the rows. The effect on a
cluster's traffic was not measured by itself.
