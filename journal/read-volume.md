# Read volume: 29% fewer bytes for the archive day

## Problem

The archive day is bound by the storage links. The model in the design asks for 3.1 bytes per scanned reading instead of 4.7, a
ratio of 0.66. **The result is 0.71**, so that goal is missed.

`ReadVolumeBenchmark` sums what the 240 queries select of every 17th tile, at scale 1 and seed 1, with no cache or shared scan. It
counts an index once per section. On this seed version 1 needs 5.39 bytes per reading, and version 2 needs 3.87.

| GB | Version 1 | Version 2 |
|---|---|---|
| Indexes | 6.3 | 1.8 |
| Coordinates of events | 18.6 | 10.2 |
| Coordinates of tracks | 14.7 | 3.9 |
| Coordinates of swaths | 4.9 | 2.6 |
| Coordinates of scenes | 0.5 | 0.1 |
| Times | 2.1 | 1.3 |
| Variables | 50.4 | 49.2 |
| Total | 97.4 | 69.1 |

What remains is mostly noise in variables, within about a bit of its entropy. The fires' float32 `power` alone is 10.9 GB.

## Changes

| Change, in order | Total, GB |
|---|---|
| Packed index, with checksums moved into the column chunks | 92.6 |
| Common factor (times in whole seconds: 18.2 to 11.2 bits); second differences of axes (0.51 to 0.14) | 91.6 |
| Split residuals (coarse coordinates of events: 20.0 to 16.7 bits; swath flags: 3.7 to 1.9) | 89.3 |
| Exact coordinates as bucketed residuals, with quanta of 1/120° for sparse points (1/600° costs 1.8 more) | 70.0 |
| Chunks of 8,192 sorted points, and the final rules for refining | 69.1 |

**Index.** A checksum is incompressible, and was 4 of an entry's 26 bytes. It now ends the column chunk, XOR a salt from the tile's
contents and the chunk's position. CRC is linear, so the CRC of contents and trailer is a function of the salt: readers verify as
before, and another tile's bytes still fail. The other fields are bit-packed arrays that are read in place.

**Buckets.** [coarse-coordinates.md](coarse-coordinates.md) rejected fine bits because every chunk has readings near a cell edge. But
which quanta an edge cuts follows from the query, so the residuals are stored by quantum and the storage node copies those buckets.
The set is `bucket * step + phase <= limit` modulo 2^32: 12 bytes in the request, and a few vector operations in the decoder. Other
readings decode to their quantum's centre, so the mapping code is unchanged. The node derives the response's salt from the stored
bytes, so corruption anywhere in the column fails the reader's own check, and the request needs no checksum. It costs the node 0.3 to
0.4 ns per stored byte with its C1 compiler. Scaled integers, which had no coarse column because they lie on boundaries, now have one.

## Costs

Nanoseconds per reading, version 1 and then 2, alternating in one process on a machine with a load of twice its cores. Ratios varied
by about 15% between runs. Reading the NetCDF takes another 25 to 90.

| Data | Encode | Validate and hash | Decode and map | Select buckets |
|---|---|---|---|---|
| Public `swath` and its 12 queries | 36, 44 | 19, 23 | 2.8, 3.0 | 0 |
| Swaths | 53, 58 | 21, 28 | 3.3, 4.0 | 0.2 |
| Scenes | 32, 32 | 15, 13 | 4.3, 3.8 | 0 |
| Tracks | 154, 68 | 23, 27 | 5.1, 5.6 | 0.6 |
| Events | 197, 143 | 24, 32 | 4.4, 6.9 | 1.2 |

**Decoding was not to get slower, and did**, by about a fifth over the day. At 0.65 ns per transferred byte, the saved bytes repay
about that, but not the selection too. A refined column that is read whole, for a mask, a very fine grid or `lat` in an expression,
takes 3 ns a value instead of 0.4. Splitting that scalar loop into four passes gained nothing. Points encode faster because a track is
no longer sorted on trial, and their indices need no division.

Residuals are not predicted from neighbours, so a refined column can be longer than a plain one. A first rule, at most 5 more bits,
made a VIIRS tile 28% larger and still excluded most tracks. The limit is now relative to what a query saves.

| Tile size over file size | Version 1 | Version 2 |
|---|---|---|
| Public `swath`, 20 orbital and 2 regional granules; the target is 0.9 | 0.888 | 0.898 |
| VIIRS L2P | 0.63 | 0.62 |
| MODIS L2P | 1.02 | 0.95 |
| AMSR2 L2B | 1.86 | 1.48 |
| Sentinel-5P CH4 | 0.53 | 0.52 |
| ASCAT winds, which gain coarse columns | 0.23 | 0.26 |
| GLM lightning | 0.24 | 0.15 |
| Jason-1 track | 0.066 | 0.059 |
| AVHRR OI grid | 1.01 | 0.94 |

## Rejected

| Option | Gain | Why not |
|---|---|---|
| Narrow a group by one bit, and list the few values that overflow (commit 90a10cf) | 1.7 GB, measured | Decoding and mapping take 2 to 19% longer, and most for the public queries |
| Rice codes | 0.5 to 1 bit per value in a NumPy model | More decoding again. Not built |
| Predict from the diagonal neighbours too | 0.2 to 0.7 bits on images, in the model | Rules out the decoder's strips. Not built |
| Four more predictors, and a full search in every chunk | 0.3 GB | Encoding time |
| One Morton key for both coarse coordinates of events | 1.6 bits of 11.6, in the model | Couples the two columns. Not built |
| Quanta of 1/40° for events | 0.5 bits of 13.8, in the model | Twice as many residuals, which are slow and not cached |
| Quanta of 1/120° for swaths | 0.4 GB of coarse columns | Tiles grow to 0.94, and 0.02° grids are no longer aligned |
| A k-d tree in place of runs of the Hilbert curve | 1.5% of the events scanned | Tight boxes were expected to halve the waste |
| Chunks of 4,096 points | None | The index grows by what the chunks save |
| Transpose whole chunks of points, not pages | 0.4 bits per coordinate of events | The tracks' variables lose up to 0.4 |

The first estimator for splits took a high part to cost its own length plus a bit. It split too low, and the day read 2 GB *more*: high
parts are packed in groups too, at the width of the longest of 32.

The largest remaining waste is values that cannot matter: those of readings that fail `where`, and of the losers of a `best`.
Skipping them needs a second round trip.

## Changes before the release

- **Tracks are sorted on trial again, without their repeated cells.** Skipping the trial let the two versions order a track that revisits its
  path differently, and `SampleMatcher` compares tiles chunk by chunk ([content-hashes.md](content-hashes.md)). Successive points in one cell
  add nothing to either path, so the short trial gives version 1's decision exactly.
- **An index has at least 2 bytes per column chunk.** Arrays of width 0 let a few kilobytes describe a million column chunks, whose parsed offsets
  take 4 MB, while memory is reserved from the index's length.
- **Float64 rasters are no longer refined at any cost** ([coarse-coordinates.md](coarse-coordinates.md#refining-float64-rasters)).

**Ingest was not to get slower, and did, by 7%.** 560 public granules went into a new local cluster on 6 cores, alternating three times, on a machine
with a load of three times its cores. CPU seconds:

| Release | Client | Compute | Storage | Coordinators | Total | A replica over the NetCDF |
|---|---|---|---|---|---|---|
| 0.3.0 | 26.8 to 30.6 | 12.5 to 14.6 | 7.8 to 8.4 | 6.3 to 7.5 | 54.0 to 61.0 | 0.888 |
| 0.4.0 | 30.5 to 30.7 | 13.7 to 14.4 | 8.5 to 9.3 | 7.2 to 7.8 | 60.4 to 61.6 | 0.888 |
| Format 2 | 32.0 to 34.5 | 13.4 to 14.9 | 10.1 to 11.4 | 7.2 to 7.4 | 62.7 to 67.6 | 0.891 |

Sorting the residuals into buckets is 8% of the client's samples, which is its whole increase; the rest of the profile is flat. The storage nodes
do not decode tiles, so their increase has another cause. Of the published sample files, only ASCAT's is larger than in version 1, by 7%: its
scaled integers gain coarse columns.
