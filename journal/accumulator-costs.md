# Where the accumulators' time goes

## Problem

The archive day needs half its CPU time, and the accumulators were thought to be half of the workers' share. The aim was to halve them. **It was missed: the gain is 11 to 12%.**

Four compute nodes ran the day at scale 0.4 and seed 1. Shares of the workers' samples, from async-profiler:

| Scan | Adding | Routing and locks | Export, import, merge, finish | Encoding results | The rest, mostly finding chunks |
|---|---|---|---|---|---|
| 60% | 21% | 3% | 5% | 2% | 9% |

## Method

One thread scanned a quarter to a third of each dataset's 16 regions for all 240 queries. Each region was a holder, and one owner merged their pieces. Its profile matched the cluster's.

The 32-vCPU AMD EPYC had a load of 30 to 1,000. Two processes that ran side by side differed by 10%, and so did two builds that alternated by query in one process.
So the builds were loaded in one JVM with the nodes' options, and **each batch went to all of them in turn**. Identical builds then differed by under 1%. They share the cache, which overstates misses.
All variants gave the same checksum of the results.

## The roofline

On that machine an increment at a random index takes 0.7 to 1.2 ns within 4 MB, 3.4 within 16 MB, and 5 to 6 beyond. Adding each batch twice, and timing the second, leaves out the misses.
Nanoseconds per added reading, before the changes:

| | Points | Images | Swaths | Tracks | All |
|---|---|---|---|---|---|
| Adding | 5.2 | 2.9 | 4.3 | 2.4 | 3.7 |
| The same batch again | 2.1 | 2.4 | 2.2 | 1.8 | 2.1 |
| Export, import and finish | 1.2 | 0.3 | 1.6 | 0.3 | 0.8 |
| Readings that share a cell with the one before, typically | none | 15 of 16 or more | 1 of 2 to 15 of 16 | 3 of 4 to 31 of 32 | |

Points have no runs, and update 1 to 3 arrays, so about 1.5 ns is their floor without misses. Images and tracks could approach 0.5 ns if their runs were long and regular.
But a track's page is stored transposed, so that each cell recurs in 32 short runs. Two fifths of the time is misses, and no kernel has more than an eighth of the rest.

## Changes

Milliseconds on seed 1, for the queries that the change concerns.

| Change | Before | After |
|---|---|---|
| Float64 maxima, and sums of runs of 8 or more, accumulate by lane and reduce once per run; cheaper float64 keys | 1,498 | 1,409 |
| `best` searches only the runs that can win, filters by the second word if the first is constant, and lists rows by vectors | 861 | 755 |
| A pass of loads before checked sums, so that their misses overlap (`peak-power`) | 607 | 562 |
| Float64 sums begin as two integer limbs, against two doubles with such a pass | 1,681 | 1,333 |
| Pieces are bit-packed in frames of 512, by vectors: export and import | 959 | 806 |
| The same, in MB | 379 | 332 |

**Limbs.** [exact-sums.md](exact-sums.md) rejected limbs around the first batch's exponent, because an outlier spoils a block and partials disagree on the exponent. Both objections go
if the limbs are private: they are read as two doubles, and turn into them at the first term that does not fit. Their conversion first added 37% to the export, and is now a vector kernel.

**AVX2.** `reduceLanes(MAX)` of longs is no intrinsic there, and the first version took 2.2 times the old time for `relief`. Shuffles replace it. Lanes paid from a run length of 4, the least
that was tried, so the shuffling scan of 64-bit keys was deleted.

## Result

Milliseconds before and after, one run each. The changes were developed on seed 1; seed 2 is at scale 0.25. The public queries ran on 126 million readings of seed 2, without their time ranges,
which overstates the costs per cell.

| | Add | Export | Import | Finish | Total | Pieces, MB |
|---|---|---|---|---|---|---|
| Day, seed 1 | 5,673, 4,995 | 515, 402 | 490, 453 | 239, 235 | -12% | 303, 261 |
| Day, seed 2 | 4,629, 4,040 | 367, 315 | 362, 335 | 229, 200 | -12% | 181, 156 |
| That, with AVX2 | 4,643, 4,061 | 403, 386 | 370, 372 | 252, 222 | -11% | 181, 156 |
| Public queries | 1,666, 1,595 | 461, 362 | 359, 342 | 131, 128 | -7% | 312, 263 |
| Those, with AVX2 | 1,737, 1,701 | 516, 441 | 370, 361 | 127, 128 | -4% | 312, 263 |

On seed 2, means of float64 expressions take 20 to 30% less to add, and `best` 9 to 29%. Counts, histograms, float32 extremes and most fixed-point sums are unchanged.
That is about 3% of the workers' time, which a cluster on so busy a machine could not resolve. On four nodes of 256 MiB, all 240 results of seed 2 equal those from before.

## Tried without enough gain

| Option | Result |
|---|---|
| Logging a task's batches of up to 384 readings in up to 8 MiB, and adding them block by block | Points: 14% less on seed 1, and 7% on seed 2; 25% for the slowest product. Other data 2 to 6% more, so 4.5% and 1.2% in all. It would borrow from the accumulators' pool. It is in the commit "Defer short batches, and join them by block" |
| That, for batches of up to 1,024 or of any length | 1% and 87% more than without it; writing and reading the log costs about 2.5 ns a reading |
| Sparse blocks of 4 x 4 or 2 x 2 cells per slot lookup, in one level | 1 and 3% more time, and 15 and 2% more memory. The lookups' misses had stood in for those of the state |
| No sparse blocks | 4% less time to add, none in all, and 2.6 times the memory |
| Grouping a batch's runs by cell, with a vector of partial results per cell | No gain beyond the noise between processes. The loop over each run's vectors probably mispredicts, and listing the groups took 0.55 ns a reading |

The wrong guess behind the last three was that one structure was at fault. Not built:

- One record per cell. It would save up to two of three misses for points, an estimated 8% of the total, and nothing for swaths.
- A count in the spare bits of a sum, which fits only values of up to 32 bits.
- Undoing the transposition of points in the scan. Tracks would get runs 32 times as long.
