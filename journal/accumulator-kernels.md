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
store. `CellRuns` lists the runs once per batch. At first, sums took a per-lane suffix sum and one
horizontal reduction per run; the second pass, below, replaced that.

| With the first scatter loops | Without runs | With runs |
|---|---|---|
| Mean, 1 degree | 4.59 | 1.71 |
| Mean in two doubles, 1 degree | 5.49 | 3.20 |
| Maximum, 1 degree | 2.68 | 0.86 |
| Mean, 0.2 degrees | 3.32 | 2.91 |

These rows come from separate processes. Runs were listed from a mean length of 6. With 10, many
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

## Second pass, on recorded batches

The batches of every 40th task of the public queries were recorded on a cluster, joined to full batches, and replayed through two builds in
one process, alternately. Times are ns per reading on one thread, while the machine's other vCPUs were busy; a sibling thread's load
changes them by up to 2 times, so compare only within a row.

| Query | Mean run | Before | After | What changed |
|---|---|---|---|---|
| 01: mean, 1 degree | 9.7 | 1.21 | 0.79 | Runs listed by vector compression; prefix sums in 32-bit lanes. With 64-bit lanes, 1.14 against 1.29 |
| 02: max, 0.05 | 1.2 | 1.98 | 1.78 | Keys from float32; two operations if no value is negative or missing |
| 03: sum, 0.1 | 1.8 | 1.11 | 1.00 | Conversion from float32; a vector scan for large elements |
| 04: histogram, 0.25 | 3.9 | 1.78 | 1.48 | Bins in float32. A strided scatter then gave 1.03 against 1.20 |
| 05: best, 0.025 | 1.0 | 5.77 | 5.45 | The first word is raised without a branch. Other runs gave from 0.8 to 1.1 times the old time, and one 1.56 |
| 06: sum and count, 0.02 | 1.0 | 1.96 | 1.79 | As 03 |
| 07: histogram of a float64 | 1.6 | 1.78 | 1.81 | Nothing |
| 08: mean, 0.2 | 3.7 | 2.29 | 1.73 | As 01; runs are listed from a mean length of 3 |
| 10: mean in two doubles | 4.4 | 4.48 | 3.46 | Runs; both limbs of a run in one update; no copy if nothing is missing |

**The cost model.** On a busy core, a 512-bit operation took 0.28 ns and a load, add and store 0.6 to 0.8, aligned or not. So a pass costs by
its operations and lanes, and 32-bit lanes are the main gain. A scalar update costs 0.45 (add) to 0.65 (max) on an idle core, against 0.35
for only loading the cell.

**Bins in float32.** The definition is in float64. Both formulas are monotonic, so comparing them at each edge proves that they agree for
every float32. That holds when the range is narrow beside its distance from 0, or its edges are exact. Otherwise the float64 kernel runs.

**Inlining spoiled the scatter.** The maximum at 0.05 degrees took 0.8 alone, but 1.9 to 2.9 after other queries had run in the process. C2 had
inlined the loop beside others, and kept its counter in a vector register, with two moves around every use. With inlining forbidden it took
0.8 to 1.3 in the same runs. The compiler directives now name these loops.

**Task shape.** A task of query 02 touched 400,000 cells, with 3.5 readings each, because its chunks were ordered by tile. Merely loading each
reading's cell then took 1.45, against 0.56 for a compact task. Chunks are now scanned along a space-filling curve.

| Tried without gain | Result, against the strided scalar loop |
|---|---|
| `Unsafe` in place of the bounds check | 1.02 against 1.05 (query 02) |
| Loading every 8th cell first, as a prefetch | 1.00 against 1.05. On the cluster, the time only moved to the loads |
| Scalar loads, then a vector comparison and updates of the winners | 1.32 against 1.05; 54% of the readings win |
| The same with a vector gather | 2.89 |
| Dropping readings that a neighbour in the same cell exceeds | 1.25 against 1.05 |
| Listing runs from a mean length of 2 | Query 03: 0.89 against 0.78. It is kept for more than two accumulators, which share the list: 24 against 29 for 20 aggregates, from a length of 1.5 |
| An outer loop per 128 readings, in place of a mask that cuts runs | Query 01: 0.94 against 0.84 |
| Listing `best`'s candidates by vector compression | 4 to 13% less, but a second path for processors without it |

Not built: state in the stored 16-bit integers, because the catalog has no packing per snapshot and the keys cost only 0.05 to 0.1; tiled cell
order, because a batch touches the same cache lines in either order; a count in the spare bits of a sum, which could save the 0.2 core-seconds
of query 06's counter.

## Result, and what remains

Core-seconds of a round of the 12 public queries, from async-profiler: everything that workers do after mapping, and the collector. The nodes
ran on 4 of 32 vCPUs, the builds alternately, three times each. The new build also has the scanner's full batches and chunk order.

| Set-up | 20aa34f | f387468 |
|---|---|---|
| 8 compute nodes, all queries at once | 4.76, 4.90, 4.91 | 3.92, 4.03, 3.86 |
| The collector, in those rounds | 0.75, 0.71, 0.73 | 0.37, 0.49, 0.32 |
| 2 compute nodes of 2 workers, the queries in four groups | 4.85, 4.64, 4.58 | 3.97, 3.68, 3.91 |

An hour earlier, the same old build took 10.9 on the same vCPUs, and a build close to the new one 7.2 to 9.2, so the host's state matters
more than this work. The gain is a fifth; the aim had been more than half. The guess that 2 ns per reading meant avoidable cache misses was
mostly wrong: it was one scalar update per reading, on a busy host (probably through shared cores). These updates are now half of the time, at about 0.6 ns
each for a maximum. On a fine grid nearly every reading has its own cell, and no vector form that was tried is faster.
