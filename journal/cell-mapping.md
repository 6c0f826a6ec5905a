# Cell mapping and splitting by block

Every reading needs its cell, exactly as the float64 formula gives it, and must reach the accumulator of its block. The target was
0.6 ns a reading for mapping, filtering and expressions together.

All figures are ns per reading on one core of a shared AMD EPYC (Zen 5), JDK 25. Neighbours on the host changed single timings by
up to a factor of 2, which at first produced wrong conclusions. What worked was to load both versions into one JVM, alternate them
tile by tile, and add up each tile's best of 7 rounds. The data is 195 synthetic swath tiles of 512 x 512; blocks are 256 x 256
cells; the sink only counts.

## Mapping kernels

One page of 1,024 readings in the L1 cache, both axes unless noted; the range is over three runs.

| Option | AVX-512 | AVX2 |
|---|---|---|
| Scalar float64 | 0.42 to 0.58 | 0.77 |
| Vector float64, one loop | 0.34 to 0.42 | 0.69 |
| One axis: Vector API float64 / plain loop that C2 vectorizes | 0.12 to 0.16 / 0.12 to 0.18 | 0.20 / 0.22 |
| One axis: floor by masking and adding 2^23, in place of a conversion | 0.09 to 0.11 | 0.21 |
| One axis with wrap-around and bounds tests | 0.31 to 0.43 | 0.55 |
| Widening one float32 column to float64 | 0.06 to 0.08 | 0.07 |
| **Float32 approximation with a certainty test** | **0.09 to 0.11** | **0.18** |

The float64 to int conversion is slow because Java's saturation adds a comparison and a branch to each vector. Bounds tests
nearly triple the cost, so the exact column ranges in the tile index first decide whether a chunk is wholly inside.

For such a chunk with float32 coordinates, the position relative to the chunk's corner needs at most 11 integer bits, which leaves
12 or more fraction bits in a float32. `Float32Axis` bounds the error, and only readings within 8 units of a cell edge take the
float64 formula. A page with more than 32 of them (a regular grid aligned with the output) is mapped again in float64.

Wrong guess: that separate passes are free while a page is in cache. The pass that combines rows and columns took 1.0 in isolation
when it updated its arrays in place, and still 5% of the profile with separate outputs. The cause was not isolated. Fusing it into
the float32 loop duplicates eight lines and gained up to 0.14.

## Selections and splitting

A page of a swath meets one to three blocks. Filters produce bit sets, and each block takes one pass that compares keys (0.06) and one
that compresses each column (0.15 for float64, 0.08 for cells). A page that is wholly selected and in one block is not copied.

| Option | Result |
|---|---|
| Two-sided range test / one comparison | 0.13 to 0.18 / 0.06 to 0.08; comparisons compile to the second |
| A byte per vector in place of 64-bit words | 0.15 to 0.21 for the range test: no gain |
| Key comparison and both compressions in one loop | 0.23 to 0.35: no gain over the three passes |
| AVX2: a table of permutations in place of `compress` | 0.04 to 0.6 less per query; kept |
| After 8 blocks in a page, a hash table and counting sort | 7 to 9 with 20 to 50 readings per batch; vector passes alone would grow with the block count |

Small blocks cost: with 64 x 64 cells, the global 0.05° maximum takes 1.4 beyond decoding, and with 256 x 256 about 0.9.

## Result

Including decoding, which is shown separately. "First" is the float64 version with two-sided comparisons.

| Query | First | Final | Decoding alone | Final, AVX2 |
|---|---|---|---|---|
| Global 1° mean with `where` | 3.03 | 2.62 | 1.82 | 3.77 |
| Global 0.05° maximum | 2.78 | 2.41 | 1.45 | 3.55 |
| Global 0.1° sum | 2.04 | 1.83 | 1.19 | 2.97 |
| Global 0.25° histogram | 2.34 | 2.05 | 1.32 | 3.77 |
| Continental `best` with a flag test | 5.27 | 4.36 | 2.12 | 7.13 |
| Skewed 0.02° sum | 2.43 | 2.19 | 1.21 | 3.35 |
| Skewed index histogram | 3.06 | 2.74 | 1.69 | 4.34 |
| Pacific daily mean | 2.99 | 2.59 | 1.71 | 4.12 |
| Arctic extremes | 2.92 | 2.57 | 1.37 | 4.31 |
| Costly index | 6.24 | 6.24 | 2.16 | 10.18 |
| Hot spot `best` | 3.13 | 3.14 | 1.63 | 4.02 |

The scan's own share of the four global queries is 0.6 to 1.0, so the target is met only by the simplest. The kernels take
longer in the pipeline than in isolation, probably because a page and the decoders' buffers exceed the L1 cache. Compression is the
largest remaining part; square pages would meet fewer blocks than strips of 8 x 128, and were not tried.
