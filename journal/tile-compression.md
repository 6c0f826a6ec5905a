# Tile compression

## Problem

Storage egress limits a query, and moving a byte costs about 0.4 ns of CPU. One bit per value is therefore worth 0.05 ns,
about one pass over a page in the L1 cache. The goal was at most 0.9 times the deflated NetCDF, with a decoder that is all
vector operations.

Sizes below are bits per value on 47 granules (every 97th) of the `swath` dataset, in chunks of 128 x 128. Unless marked
as the implementation's, they come from a NumPy model with groups of 32 and 4 bits of header per group.

## Predictors for float32 coordinates

| Option | lat | lon |
|---|---|---|
| Byte shuffle and deflate level 1, per chunk | 14.89 | 15.25 |
| Previous row, on ordered bits | 15.61 | 13.32 |
| Lorenzo (left + above - diagonal); needs a prefix sum to decode | 11.63 | 10.49 |
| Second difference down the rows, on ordered bits | 10.88 | 10.00 |
| Alpha-beta filter on ordered bits, memory 3 / 5 / 8 | 10.31 / 10.26 / 10.35 | 9.61 / 9.69 / 9.92 |
| Alpha-beta filter in float32, memory 2 / 3 / 5 / 8 / 16 | 10.75 / 10.11 / 9.96 / 9.91 / 10.05 | 9.81 / 9.28 / 9.28 / 9.45 / 10.02 |
| Memory 5, without the reset at jumps | 9.96 | 9.35 |
| Memory 5, along the scan line instead of along the track | 10.40 | 10.38 |
| **Float32 filter with the best memory per chunk** | **9.74** | **9.03** |
| Gaussian entropy estimate of the memory-5 residuals | 9.18 | 8.81 |

The coordinates are a smooth surface plus noise. A second difference multiplies that noise by the square root of 6; the
filter averages it away. Filtering in float32 beats filtering the bits, because the slope in units of the last place
halves at every power of two. No one memory wins: for lon, each of the eight tried was best in 59 to 145 of 752 chunks.

## Predictors for variables

| Option | sst | red | nir | radiance | quality | flags |
|---|---|---|---|---|---|---|
| Byte shuffle and deflate | 8.16 | 11.10 | 10.70 | 26.03 | 1.71 | 0.92 |
| Offset from the chunk's minimum | 7.81 | 11.34 | 11.04 | 26.25 | 2.51 | **1.92** |
| Previous row | 7.32 | 11.04 | 10.54 | 25.63 | **1.89** | 2.96 |
| Moving average of 2 rows | 7.10 | 10.80 | 10.27 | 25.30 | 2.32 | 2.84 |
| Moving average of 4 rows | **7.03** | **10.73** | **10.22** | **25.25** | 2.65 | 2.67 |
| Moving average of 8 rows | 7.08 | 10.78 | 10.29 | 25.30 | 2.75 | 2.55 |
| Average of 4 with 4 fraction bits in the level | 7.03 | 10.73 | 10.22 | 25.25 | 1.78 | 2.67 |
| Second difference (sst with its fill values) | 12.16 | 11.84 | 11.30 | 26.34 | 2.54 | 3.71 |
| Implementation, choosing per chunk | 7.06 | 10.75 | 10.24 | 25.28 | 1.59 | 1.84 |

Fraction bits were expected to help every average; they gain 0.1 bit on `quality` alone and were dropped. Deflate halves
`flags`, whose rare bit widens half of all groups. A list of exceptions might close that gap; it was not tried.

## Missing values (sst: 24% missing, and 34% of groups are mixed)

| Option | Bits |
|---|---|
| The fill value stays in the data, previous row | 11.22 |
| Missing readings keep a slot in their group (lower bound for a reserved code), average of 4 | 7.80 |
| **Bitmap of mixed words only, residuals compacted**, average of 4 | **7.03** |

Expanding and masking cost about 0.12 ns per value (sst decodes in 0.47 ns, red in 0.35). Against a reserved code, that is
more CPU than the 0.77 bits save on loopback; the choice is for clusters whose storage is the limit.

## Group length (memory 5)

| Values per width | 16 | **32** | 64 | 128 | 1,024 |
|---|---|---|---|---|---|
| lat | 9.87 | **9.96** | 10.01 | 10.06 | 10.74 |
| lon | 9.16 | **9.28** | 9.43 | 9.71 | 10.90 |

Groups of 64 unpack in 0.094 ns against 0.135 with AVX-512, but in 0.197 against 0.163 with AVX2, and they double the
padding of small tiles. 32 stays.

## Searching

The encoder tries all predictors on every 16th chunk, and otherwise descends from the previous chunk's choice. Keeping a
confirmed integer predictor for 4 chunks without a search adds 0.02% to the size. The result is 117.1 MB for 137.6 MB of
NetCDF: 0.85.

## Real files

Tile size over file size, with the variables that ingest selects by default:

| Product | As stored | Rows and columns exchanged |
|---|---|---|
| VIIRS L2P | 0.45 | 0.39 |
| MODIS L2P | 0.77 | 0.70 |
| Sentinel-5P CH4 | 0.43 | 0.59 |
| ASCAT winds | 0.23 | 0.25 |
| AVHRR OI grid | 0.99 | 0.99 |
| AMSR2 L2B | 1.56 | 1.56 |
| Landsat 8 band | 3.89 | 4.23 |

Choosing the orientation per tile would gain 9 to 13% on VIIRS and MODIS and needs no format change; it is not done. A
Landsat pixel carries 50 bits of reprojected float64 coordinates; storing the projection instead would need a new kind of
column. The cause of AMSR2's size was not investigated.
