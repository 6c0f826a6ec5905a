# Accumulator kernels

## Problem

The peer benchmark adds 4.5 billion readings, and the budget for that is 1 ns each. The first
version took 1.6 to 19 ns on the workloads' grids.

All times are ns per reading on one thread of a shared AMD EPYC with AVX-512, without performance
counters. Other load changed every time by up to a factor of 2, so variants were compared in one
process, alternately, on the same batches (128 x 128 swath chunks). Compare only within a table row.

The roofline is a loop that only loads each reading's cell: 0.40 at 0.25 degrees, 0.47 at 0.05 and
0.68 at 0.02, where cache misses begin to count.

## Overflow checks cost as much as the addition

The first counters and sums collected sign bits in the loop (`flags |= state[cell] += term`), on the
guess that a wide core has idle slots for that. It has not.

| Loop | 0.25 degrees | 0.1 | 0.05 |
|---|---|---|---|
| 64-bit sum, sign bits collected | 1.61 | 0.84 | 1.89 |
| 64-bit sum, bare `+=` | 0.83 | 0.56 | 1.16 |
| bare, in 4 strided passes (chosen) | 0.74 | 0.46 | 0.93 |
| bare, in 8 strided passes | 0.67 | 0.48 | 0.95 |
| Histogram in `short[]`, sign bits collected | 1.21 | 1.19 | 3.76 |
| `short[]`, branch on overflow | 1.22 | 1.19 | 3.47 |
| `short[]`, bare | 0.91 | 0.93 | 2.51 |
| `int[]`, bare | 0.62 | 0.84 | 3.07 |
| Two counters per `int`, bare (chosen) | 0.66 | 0.77 | 2.17 |
| the same, in 4 strided passes | 0.60 | 0.69 | 2.75 |

So the loops are bare, and each accumulator knows how many readings it can take before it must scan
for large elements. For 16-bit counters that is only 32,767, so the headroom is kept per page of
8 KiB and only the pages in a batch's range of cells are charged. Packing also made one class serve
both counter widths.

## Maximum

| Loop | 0.25 degrees | 0.1 | 0.05 | 0.02 |
|---|---|---|---|---|
| Conditional move | 1.62 | 1.34 | 0.81 | 1.06 |
| Index masked, to drop the bounds check | 1.82 | 1.41 | 0.88 | 1.13 |
| Four interleaved quarters | 1.44 | 1.13 | 0.79 | 1.24 |
| Four strided passes (chosen) | 1.16 | 0.94 | 0.67 | 1.06 |
| Branch, store only if greater | 0.80 | 1.41 | 1.99 | 3.71 |
| Vector gather, compare and compress | 1.05 | 1.14 | 1.10 | 1.79 |
| the same with AVX2 | 1.85 | 1.98 | 2.46 | 2.19 |
| A pass of loads first, as a prefetch | 1.73 | 1.43 | 0.86 | 1.00 |

Combining equal cells within a vector and compressing won only on coarse grids (0.97 against 1.30
at 0.25 degrees, 1.78 against 1.36 at 0.05), and at 0.25 degrees it lost with AVX2 (1.54 against 1.28).

## Runs

On a coarse grid many consecutive readings share a cell, and each update waits for the previous
store. `CellRuns` lists the runs once per batch. Sums take a per-lane suffix sum and one horizontal
reduction per run, which needs no shuffle, no compress and no loop of unpredictable length.

| With the first scatter loops | Without runs | With runs |
|---|---|---|
| Mean, 1 degree | 4.59 | 1.71 |
| Mean in two doubles, 1 degree | 5.49 | 3.20 |
| Maximum, 1 degree | 2.68 | 0.86 |
| Mean, 0.2 degrees | 3.32 | 2.91 |

These rows come from separate processes. Runs are listed from a mean length of 6. With 10, many
batches of the 1-degree workload fell back to the scatter; 4 and 10 were otherwise within the noise.

## Best

The first version compacted the candidates without a branch (`list[n] = i; n += passes`). At 0.025
degrees it took 15 to 22 ns, 16 of them in that loop. The likely cause is that the store's address
depends on a load that misses the cache, so that the misses do not overlap. A separate pass of plain
loads, followed by a vector comparison, took 5 to 10 ns. One array per word, in place of one record
per cell, took 4.3 to 8.3 ns to add, and 3.5 to 4.7 ns per cell to import against 4.8 to 7.2. Those
are separate runs, and the gain in adding is within their noise.

## Wrong guesses

- C2 was trusted to vectorize a minimum and a maximum over an `int[]`. Each took about 1 ns per
  element, more than the histogram's scatter. They now use the Vector API.
- The first benchmark visited chunks in random order, which tasks do not. Sorting them by area, in
  a smaller region, changed a sum at 0.02 degrees from 13 to 4.8 ns. Locality of tasks matters more
  than any loop above.
- Transparent huge pages made no difference beyond the noise.

## What remains

Fixed-point sums and counts on coarse and medium grids are near 1 ns. Histograms (2 to 4 ns), sums
in two doubles (3.5) and `best` on fine grids (4 to 7) are not; on fine grids the limit is cache
misses. Not tried: summing a batch's two fixed-point limbs in a small integer table before they
enter the two doubles, and counting in the spare bits of a sum.
