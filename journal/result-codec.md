# The codec of result chunks

## Problem

The 12 benchmark queries give about 730 MB of dense output. An encoded byte then crosses two sockets
and is written to three files, which was estimated at 2 ns. The codec should minimize the sum of that
and the time to encode, and every Zarr reader must have it.

## Measurements

The samples are real results of workloads 02 to 08 over two regions, 12.8 and 25.6 degrees wide, in
blocks of up to 1 MiB, scaled to each workload's full size. Times are the best of several runs on one
thread of a shared AMD EPYC. The first eight rows use the C libraries of numcodecs.

| Codec | MB | Encode, s | Total, s |
|---|---|---|---|
| None | 731 | 0 | 1.46 |
| LZ4 | 285 | 0.94 | 1.51 |
| zstd -3 | 300 | 0.90 | 1.50 |
| zstd 1 | 223 | 1.40 | 1.85 |
| Byte shuffle, zstd 1 | 206 | 1.05 | 1.46 |
| Bit shuffle, zstd 1 | 214 | 1.16 | 1.59 |
| Bit shuffle, LZ4 | 233 | 0.42 | 0.89 |
| Byte shuffle, LZ4 | 234 | 0.31 | 0.78 |
| Java: byte shuffle, lz4-java through JNI, first framing | 231 | 0.66 | 1.12 |
| Java: byte shuffle, runs only, first framing | 249 | 0.50 | 1.00 |
| Java: byte shuffle, runs only (chosen) | 249 | 0.29 | 0.78 |

The first framing allocated a buffer of the dense size for each chunk; the last row allocates only
what is compressed. It was also measured with a pre-touched heap, so not all of that step is the code's.

## Decision

Without a shuffle, no codec beats sending the bytes as they are. After it, nearly all of LZ4's gain
comes from runs: the exponent bytes of floats, and the zeros of counts. So `RunCompressor` writes
valid LZ4 that has only matches at distance 1, and tests 8 bytes per step. The output is 8% larger
than full LZ4's. In exchange, a node loads no native library and extracts none to a temporary
directory, and every node writes the same bytes. lz4-java remains as the decoder, in pure Java, which
also checks the compressor in the tests.

The guess that a bit shuffle would win on floats was wrong: it saves 3 to 10% on most of them, takes
longer, and doubles the size of the 64-bin histogram.

## A vector shuffle

The first shuffle worked in 64-bit registers through `ByteBuffer`, and was half of the encoding time. It is now two or three passes that
each separate even and odd bytes by narrowing 16-bit lanes, which every vector size can do. The frame is built in a buffer of the thread, and
copied once. The bytes are the same. Both changes together, in ns per cell of real blocks, alternately in one process:

| Query | Before | After |
|---|---|---|
| 02: float32 | 1.55 | 0.73 |
| 03: float64 | 2.87 | 1.52 |
| 04: 64 counts | 139 | 59 |
| 06: float64 and a count | 4.85 | 2.41 |

## Scattered values

The first samples were dense. In the results of T16 and of the archive's tracks and events, 1 to 30% of the cells have a value, and the shuffle
makes each gap a match in every byte plane: a mean of 75 million readings took 23 bytes per reading. `GapCompressor` leaves such a chunk unshuffled.
It finds the values with vector comparisons, and writes each gap as one match that copies an earlier gap. Blosc's header records the shuffle, so the
Zarr metadata stays as it is; zarr-python and GDAL read both kinds in one array. The choice depends only on the values, so a block has the same bytes on every node.

Bytes and nanoseconds per cell, alternately in one process on a busy machine:

| Chunks | Bytes: shuffled, chosen | Time: shuffled, chosen |
|---|---|---|
| A sample of the archive day | 1.59, 1.07 | 1.67, 1.07 |
| `count:12` | 0.17, 0.13 | 1.72, 0.80 |
| `max:12` | 0.41, 0.14 | 1.91, 0.58 |
| `mean:12` | 1.08, 0.46 | 3.09, 0.85 |
| `std:12`, whose values are mostly 0 | 0.45, 0.44 | 2.34, 0.88 |
| `mean:80` | 0.16, 0.09 | 1.25, 0.43 |

Half of the archive day at scale 0.5 went from 1.36 to 1.01 GB. The thresholds come from those chunks, grouped by the mean length of their runs of values.
For float32 the shuffle is smaller from runs of 8, and for float64 from 16. Counts vary in one plane only, so it is smaller for them above a
tenth of the cells.

Copying short literals as two words, with a branch-free length byte, gained nothing measurable, and was dropped.

`GapCompressor` is not in the product: the clients of 0.4.0 and earlier cannot decode an unshuffled frame. 0.5.0 has the decoder, so a later release can write them. The code is in 846ce79.
