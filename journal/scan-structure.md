# Mapping from quanta and axes, and comparing packed keys

## Problem

The [scan of the archive day](archive-scan.md#the-scan) was about half of the workers' time, and was to be halved. **That was missed: it takes 12 to 16% less.**

## Measuring

`ScanBenchmark` scans every 17th tile for each query, with a compute node's JVM options and warm-up, from memory and without accumulators. The machine had a load of 70 to 900
on 32 vCPUs. Variants on separate cores differed by up to 70% for no other reason. So they ran as separate JVMs that took turns on one core, query by query, which repeats to 2 or 3%, with outliers.
All gave the same checksum of their batches.

Nanoseconds a reading, before and after, with the [new tiles](z-order-codes.md). Development used seed 1, and this is seed 5:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Archive day, AVX-512 | 5.04, 4.34 | 4.73, 4.17 | 4.78, 4.19 |
| Archive day, AVX2 | 6.42, 5.44 | 6.32, 5.39 | 6.20, 5.22 |
| Public queries, AVX-512 | 2.72, 2.72 | 2.16, 2.23 | 2.05, 2.09 |
| Public queries, AVX2 | 4.58, 4.08 | 2.90, 2.90 | 4.19, 4.10 |

With AVX-512 events gain 9 to 15%, scenes 19 to 21%, tracks 18 to 21% and swaths 4 to 7%. The figures do not credit the readings that the new scan skips.

**The public queries gain nothing with AVX-512**, and a fourth run had 1.85 and 2.02. Their grids are aligned, and their `where` already used a table. In that run the last build
took 1.99 on the old tiles and an earlier one 1.88, but the profiles of those two did not differ. The public queries ran on the same tiles as in development.

## Changes

On seed 1, with AVX-512 unless stated:

| Change, in order | Gain by itself |
|---|---|
| Z-order codes | None |
| Shifts and offsets leave the predictors' loops; averages in strips of two vectors; unpacking by two shifts | 3.7%; 5.5% of the public queries with AVX2 |
| Images are mapped from their axes, refined coordinates from their quanta, and pages are decoded on first use | 7.9%: 19% of scenes, 13% of tracks, and nothing of events and swaths |
| `where` compares keys, conjunct by conjunct; keys are converted straight into the batch | 2.3% |
| A table of permutations in place of `expand` | 2.3% with AVX2 |
| Buckets are listed without a division each | 7% of the storage node's selection, which smaller buckets then used up; 1% of the scan, within the noise |
| Cursors advance in a loop of their own | 2.1%; 4.4% of events |

**Quanta.** The kernel for aligned grids errs by under 0.2 quanta for any origin and cell width, so it is exact for every quantum that no edge cuts. The few other readings are
refined and mapped as a short list, and each gets the quantum at the centre of its cell. No pass over the page then needs a key or a float64. The wrong guess was that this would
help all refined chunks: for float32 it replaces the float32 approximation, which was already cheap.

**Cursors.** The scalar loop that reads a residual took 3.5 ns a value in isolation. Removing a clamp gave 3.1, and moving the load to a second loop 2.9. Computing the bucket
in a vector pass took the first loop from 2.2 to 1.1. The guess that the processor does not speculate past stores was wrong: the loop takes 1.35 ns in C, and 1.15 with its loads hoisted.

## Rejected

| Option | Result |
|---|---|
| Copying up to 64 selected readings by their indices | 1% faster with AVX2, and 1% slower with AVX-512 |
| Computing the corrected quanta with vectors | 0.2% |
| Unpacking with a linear output index, for range check elimination | 4 to 6% of that kernel in isolation, or 0.5% of the scan |
| Vector gathers for the residuals | 1.3 ns a value, against 0.7 for scalar loads |
| Unpacking by a rotation again, with AVX-512 | 0.6% of the public queries |

## What is left

The profile is flat: unpacking has 10%, copies (mostly from memory) 9%, compression 7%, expressions 7%, and refining about 15% in ten methods. Only a chunk's last pages can be skipped,
because each is predicted from the one before.
