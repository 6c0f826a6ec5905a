# Speed of the tile codec

## Problem

The aim was 0.15 ns per decoded value and 15 ns per encoded reading. Neither was reached: on 47 `swath` granules, with
their bytes in cache, `lat` takes 0.32 ns, `red` 0.35 and `sst` 0.47, and encoding takes 33 to 41 ns.

All times are from one core of a shared AMD EPYC (Zen 5, 2.96 GHz), whose other load changed them by up to a factor of 2.
They are minima over many rounds, and only variants timed alternately in one process are compared closely.

## The roofline was lower than assumed

The plan assumed four 512-bit operations a cycle and cheap stores. A C loop that loads, shifts and stores 64 bytes in L1
takes 0.57 ns if both are aligned and 0.83 ns if either is not, and Java arrays cannot be aligned. So each pass over 32-bit
values costs 0.05 ns per value, and writing float64 output alone costs 0.10. AVX2 runs that pass as fast as AVX-512.

## Kernels, on one page (ns per value)

| Kernel | AVX-512 | AVX2 |
|---|---|---|
| Unpack from `byte[]`, masks computed | 0.131 | 0.163 |
| The same with masks from a table | 0.124 | 0.148 |
| **Unpack from `int[]`, masks from a table** | **0.115** | **0.138** |
| Trend, row by row, state in arrays | 0.194 | 0.211 |
| Trend, two rows at a time | 0.155 | 0.231 |
| Trend, down strips of 1 / 2 / **4** vectors, state in registers | 0.313 / 0.209 / **0.142** | 0.550 / 0.355 / **0.253** |
| Average with conversion, **row by row** | **0.123** | **0.169** |
| Average with conversion, strips of 1 / 2 / 4 | 0.155 / 0.119 / 0.098 | 0.282 / 0.214 / 0.157 |
| Unpack and trend fused, row by row, groups of 32 / 64 | 0.373 / 0.290 | 0.440 / 0.434 |
| Unpack and trend fused, strips of 4, groups of 64 | 0.253 | 0.467 |
| Unpack and average fused, row by row, groups of 32 | 0.296 | 0.446 |

Fusing was the obvious remedy for slow stores, and it gained nothing: unpacking a group takes 58 instructions, of which 14
load, compute or store vector data, so the instruction count is the limit. Turning off the Vector API's bounds checks was up
to 20% faster; they stay on, since the decoder reads uploaded bytes.

## Surprises

- **Boxing in some runs only.** Small methods that took or returned a vector were sometimes compiled alone first, and then
  not inlined. Decoding allocated 12 bytes per value and took 1.2 to 1.5 ns. Now no vector crosses a method boundary.
- **A branch between two stores** (`int[]` or `float[]` output) in the trend kernel allocated 6 bytes per value in an AVX2
  run. The kernel now always writes floats. One of eight later runs, with AVX2, still allocated 0.4 bytes per value.
- **The inlining budget runs out.** After some 60 vector operations, C2 no longer inlined a one-line scalar accessor, and
  spilled every vector around the call: the strip kernel made `lat` slower, 0.59 ns against 0.39. Reading the tables
  directly gave 0.36.
- **Heap placement.** With the row-by-row trend, 6 of 24 identical decoders took 0.54 ns instead of 0.39. That is the share
  whose two 512-byte state arrays should cross a 4 KiB page, which is the likely cause. Strips do not show it.
- **Uncached input.** Copying each page's words just before unpacking them is best for the cache, but stalls on memory.
  For `lat`, `lon` and `sst` together, one copy per column chunk took 1.46 ns a reading against 1.98 from memory, and 1.30
  against 1.41 from cache (with the branch above removed in the same step).

## Encoder

The first version took 36 to 60 ns. Skipping the missing-value passes when the least and greatest key show that nothing can
match, and searching less often, moved the best round from 38 to 32 ns together. The rest is spread over a dozen passes per
column, none above 15%; working a page at a time, within L1, is the next thing to try. The first 12 million readings in a new
JVM take about 220 ns each, until the kernels are compiled.
