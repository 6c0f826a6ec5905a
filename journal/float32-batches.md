# Float32 batches, and what limits the scan

## Problem

Without any accumulator, the scan of the 12 public queries took 10.8 core-seconds in one thread: 2.3 ns a reading, or 110 cycles per vector
of 16, for about 100 vector operations. [Removing passes](scan-passes.md) had gained little.

## What the core can do

Instructions in a loop on one vCPU of an AMD EPYC (Zen 5, 3.1 GHz), in cycles each:

| 512-bit add | Shift, multiply | Compress | Load, aligned / not | Store, aligned / not | Broadcast or mask from a register |
|---|---|---|---|---|---|
| 0.26 | 0.5 | 1.0 | 0.7 / 1.15 | 1.25 / 1.45 | 1.1 |

The same benchmark of all kernels takes 12.8 core-seconds at one time and 22 at another, which is consistent with a busy sibling thread. A
pass is then bound by its accesses to L1, about 2.6 cycles each, and the global maximum makes 33 per vector. That model predicts 1.75 ns
a reading, and the measurement was 2.08.

## Changes

Variants ran as separate JVMs on one core at the same time, and their thread CPU times were compared. ns per reading, without accumulators:

| Query | 01 | 02 | 03 | 04 | 05 | 06 | 07 | 08 | 09 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|
| Before | 3.34 | 2.85 | 2.69 | 3.09 | 5.77 | 3.11 | 4.55 | 3.37 | 2.84 | 10.65 |
| After | 2.40 | 2.08 | 2.07 | 2.21 | 4.74 | 2.43 | 4.05 | 2.36 | 2.25 | 9.74 |

Only the first of these was timed by itself:

- **Unpacking by a blend and a rotation,** with the widths looked up 16 at a time: 7 to 15% of a column's decoding.
- **Float32 up to the accumulator** for columns that decode to it, where every value had been widened to float64.
- **Batches that collect a block's readings over a chunk's pages,** in place of one batch of about 550 readings per page and block.
- **The ramp and average predictors in strips,** with their state in registers.
- **No block keys and no edge test** for a chunk that lies within one block.
- **A table for `where`** on one column of at most 32 adjacent integers, such as a quality level or flags.

## Wrong guesses

- **Fewer vector operations make a faster loop.** The first rotating kernel had 44 instructions where the old one had 37, and was no
  faster. C2 extended the sign of every index separately, since `i + 16` might overflow, and reloaded each table after every store. Masking
  the index with `0xFFFF`, which changes no value, lets it fold the constants into the address: 29 instructions.
- **Alignment is worth 1.6 times,** as it was for a bare pass. With all arrays of the decoder on 64-byte boundaries, columns decoded 8 to 17%
  faster. That needs native memory or `-XX:ObjectAlignmentInBytes=64`, and was not kept.

These were measured with accumulators, on queries 01 to 10:

| Experiment | Core-seconds, before and after |
|---|---|
| One scratch array for all decoders and mappers of a thread | 12.81, 12.81 |
| Blocks of 4 MiB in place of 1 MiB | 12.81, 12.86 |
| Blocks of 256 KiB | 12.81, 13.22 |
| No inlining of any kernel of the scan | 22.08, 22.36 |
| AVX2 in place of AVX-512 | 13.63, 17.65 |

## What is left

Fusing unpacking with the predictors, and mapping with compaction, would leave 21 of the 33 accesses. By the model that is a quarter of the
scan, or 6% of a round, for a kernel per combination of predictor, validity and row length. It was not built.

## A prototype of fusion, and other bounds

`KernelBenchmark` scans a fifteenth of the chunks of queries 01 to 10 in one thread. The variants ran in one JVM, each in its own class
loader, in turn; two copies of one build differed by 2%. The host's load moved the unchanged build from 11.5 to 16.2 core-seconds.

| Work | Share of the time |
|---|---|
| Open the columns, which copies their bytes from memory | 8% |
| Decode | 23% |
| Filter, map, split by block and evaluate | 36% |
| Accumulate | 33% |
| Of that, what is saved if all readings go to one block, which then stays in cache | 6% |

| Experiment | Time, relative | Verdict |
|---|---|---|
| One kernel that tests for a block, maps in integers and compacts | 0.977 | Not kept: 1% of a round, for a second path |
| Rows of a block skewed, on the guess that a stride of 2^n bytes makes cache sets conflict | 0.994 | The guess was wrong |
| Cells in strips 4 wide | 1.10 | |
| Vector API loops for arithmetic, and float-to-int by adding a constant | 0.990 | Within the noise |
| Batches of 8,192 | 1.023 | |
| Scatter in one pass, not four | 1.020 | |

No method takes over a tenth of the time.

All of this was tuned with AVX-512, but the machine of the peer benchmark turned out to be a Zen 3 with only AVX2. With `-XX:UseAVX=2`, beside the
default on one core, the benchmark takes 25.6 core-seconds against 18.4, and its profile is as flat. The experiments above were not repeated
there. With 16 registers the ramp predictor's strip probably spills.
