# Exact percentiles in bounded memory

## Problem

An exact percentile needs every value, and one cell can have billions. A node may have 16 MiB.

## Options

| Design | Why not |
|---|---|
| A sketch such as t-digest | Inexact, and dependent on the merge order |
| A hash table of (cell, value) counts | Compact for packed integers, but several times larger than plain rows for floats |
| Sorted runs and an external merge | Sorts every value, although one rank per cell is needed |
| Further passes over the tiles, to narrow the range | Multiplies the load on storage, which is the cluster's bottleneck |

None of these was built. The chosen design keeps unsorted rows and selects at the end.

## Design

Each batch becomes a segment of (cell, key) rows: 4 to 8 bytes for a float32, with repeat counts if
a third of the rows repeat their predecessor. The same bytes are the state in memory, the spill
record and the exported piece, so a merge is a copy (0.4 to 1.4 ns per reading). A partial that has
no memory at all writes each segment straight to its file.

The finish keeps an interval of keys per cell, which starts at the cell's minimum and maximum.
While the candidates exceed the work array, one pass counts them in as many buckets per cell as fit,
up to 65,536, and each cell keeps one bucket. Then a quickselect runs on the gathered candidates. If
all rows fit at once, several percentiles share one gather. The least work array is counted in the
dense size, because the rows of other blocks may have taken the whole budget by then.

The rank repeats NumPy's floating-point steps, not the exact fraction: the 7th percentile of 100
values has index 7, because `100 * 0.07` is above 7.

## Measurements

One thread of a shared AMD EPYC under load; ns per reading, medians; spill files in the page cache.

| Grid | Budget | Add | Finish |
|---|---|---|---|
| One cell | unlimited | 2.8 | 8.1 |
| 1 degree | unlimited | 5.7 | 16 |
| 0.05 degrees | unlimited | 6.1 | 20 |
| One cell | 1 MiB | 6.9 | 12 |
| 0.05 degrees | 1 MiB for all blocks | 23 | 22 |

One cell with 503 million float32 values, a budget of 4 MiB and a heap of 24 MiB took 4.1 s to add
and 6.3 s to finish, and gave the right median.

The last row is slow because most blocks get no page, and open their file for each batch. Keeping
the files open would need a descriptor for each of thousands of blocks.

## Narrowing before gathering

Gathering all rows of a block scatters them over up to 32 MiB, and the quickselect then passes over each about three times. One counting
pass into 32 buckets per cell is cheaper, so for one or two percentiles the work array has only 32 entries per cell. On a cluster, a median
of 260 readings per cell went from 20 to 17 ns per reading in the workers, and the collector from 7 to 1.4, because the large work arrays
had caused full collections. Then the first pass lost its test of candidates, and cell indices got vector kernels.

| Grid | Add | Finish |
|---|---|---|
| One cell | 1.1 | 8.4 |
| 1 degree | 1.2 | 7.6 |
| 0.05 degrees | 2.1 | 17 |

These are comparable with the table above only within the machine's noise, and the batches are now twice as long. In three
alternating runs, all CPU time of the compute nodes for that median fell from 21 to 27 ns per reading to 10 to 18, with the scanner's gains.

## All ranks in the same passes

Unless all rows fitted the work array, each percentile repeated every pass, and 64 percentiles of 42 million readings took 67 s. Now a cell has
a list of intervals: after a counting pass, each bucket that contains a required rank becomes one. A row finds its interval by binary search.
Interpolation is just a second rank. If the intervals of all cells exceed an eighth of the work array, ranges of cells take the passes in turn.

CPU ns per reading to finish log-normal float32 values; both builds ran at the same time on a busy host, twice.

| Cells | Values per cell | Percentiles | Before | After |
|---|---|---|---|---|
| 1 | 10 million | 1 | 6.7, 6.2 | 7.8, 8.0 |
| 1 | 10 million | 3 | 26, 17 | 17, 21 |
| 1 | 10 million | 64 | 480, 490 | 34, 30 |
| 2,048 | 3,900 | 64 | 1,505, 1,622 | 121, 117 |
| 256 | 15,600 | 1 | 12, 14 | 9.4, 9.4 |
| 8,192 | 244 | 1 | 11, 17 | 17, 17 |
| 8,192 | 24 | 1 | 12, 12 | 21, 20 |
| 8,192 | 2 | 1 | 14, 18 | 22, 22 |

A single median of few values per cell got slower, probably by the bookkeeping per cell. A linear scan for the lower of the two ranks, which
only the second run has, did not recover it. Searching for every row took the first case to 15, so a row is first tested against the span of its
cell's intervals.

## A long finish is not a stall

A driver evicts a node whose workers complete nothing for about 4 s. A finish now reports a step for each piece of 256 KiB that it reads, and
stops there if its session has closed. The scenario `finish_percentiles_slowly` has a finish of 11 s. Its query takes 18 s; without the
reports it took 70 s, and nodes were evicted four times.
