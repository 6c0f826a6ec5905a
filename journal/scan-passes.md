# Fewer passes over a page

## Problem

The workers of the peer set-up took about 41 core-seconds for 4.5 billion readings. The goal was 15. **It was missed**: they now take 38,
which is inside the first figure's range (34 to 47 against 35 to 39, three runs each).

## Measuring

One query took 5.2 and then 3.2 ns a reading in consecutive rounds of one process, on cores that nothing else on the machine used. The likely cause is other
tenants on the sibling hardware threads. Comparing on separate cores once showed a gain of 31% that was 8%. What worked: run all variants as
separate JVMs, pin their scanning threads to **one** core at the same time, and compare thread CPU time. Two nearly identical variants then agree to
about 1%. Samples of async-profiler were charged to the wrong inlined method (9% to a loop that takes under 2%); `perf` with a map of compiled
methods was reliable.

## Experiments

The 12 public queries on a fifth of 1,492 tiles, in one thread: checksum, decode, scan and accumulate. ns per reading; compare within a row.

| Change | Before | After | Kept |
|---|---|---|---|
| Map coarse keys to cells in one pass, edges included; take missing values from the bitmap; compress 32-bit keys and convert only the selected | 7.46 | 7.21 | Yes |
| No bounds checks on vector accesses | 7.21 | 6.62 | No: [K18](bugs/bug-K18-vector-bounds-checks.md) |
| The ramp predictor in strips of four vectors, with its state in registers | 5.44 | 5.35 | No: 2% for 50 repetitive lines |
| Unpacking with tables that need no bounds check | 5.44 | 5.45 | No |
| 256-bit vectors, so that fewer accesses split a cache line | 5.44 | 6.72 | No |
| Sum in two doubles: common case inlined, with a shorter test (costly index alone) | 15.4 | 14.7 | Yes |
| Blocks 16 times as large (best of 4, separate cores) | 4.5 | 5.1 | No |

All kept changes together: 4.92 to 4.42 with AVX-512, and 6.33 to 5.78 with `-XX:UseAVX=2`, with identical results.

Wrong guess: that counting passes predicts the gain. The first row removes about a third of them, and was expected to gain 20%.

Without bounds checks, a wrong index would corrupt memory instead of throwing. Vector accesses go only to padded arrays, at lengths that the
decoder has validated, and all tests, including those of corrupt tiles, run with the checks on. Scalar accesses are always checked.
The checks were later [turned on again](archive-scan.md#the-scan).

## The scatter is bound by cache misses

The global 0.05° maximum alone:

| Loop | ns per reading |
|---|---|
| No scatter | 2.17 |
| Only loading each cell | 2.99 |
| Four strided passes (present) | 3.26 |
| The same after loading every eighth cell | 3.17 |
| One pass in order | 3.53 |
| Four interleaved quarters | 3.75 |

Three quarters of the scatter is the load, and Java has no prefetch instruction, so no loop was changed.

## Alignment

A loop of two loads and a store takes 0.050 ns per value on Java arrays, and 0.032 where its accesses are aligned to 64 bytes (0.063 and 0.037
from the L2 cache). Alignment needs native memory or an offset in every kernel, and was not built. In the decoder itself it later gained [8 to 17%](float32-batches.md).

## Wide sums

Sums of float64 values from 1e-30 to 1e30 were by far the slowest case of `benchmarks/slow_paths.py`: nearly every addition goes to the overflow
table, where it looked up three limbs in a chain of about eight. An entry now holds eight limbs, and the mantissa comes from the bits and not from
`scalb`. The two together changed 162 ns a reading to 107 (separate runs). An entry takes 80 bytes where it took 24, which an overflowing counter pays too.
Finding a time step by interpolation, in place of a binary search, changed 11.0 to 9.5 ns for points, which is within the noise.
