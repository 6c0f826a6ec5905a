# Dense codec: real files at 0.66, the archive day at 0.88

## Problem

A cold day waits for its disks. The target was 0.7 of the bytes of real files, with decoding under 1 ns a value. Ingest cannot change its
bytes, because content hashes cover them, so the new encodings are applied at compaction ([format 4](../docs/formats.md#version-4)).

**The size target is met as a geometric mean over files (0.656), which two projected rasters pull down.** Variables alone reach only 0.65 to 0.98.
Most variables decode in under 1 ns with AVX-512, and in 0.9 to 1.5 with AVX2; smooth coordinates take 1 to 2.

## Method

Each of the 14 real files that have a valid reading, and 23 tiles of the archive day (seed 1), was encoded in version 2, transcoded into a segment of its own, and verified.
A column chunk of the day is weighted by the number of its 240 queries that select it; a refined coordinate counts whole, as the disk reads it.
The weights are those of version 2, so they ignore that a chunk can lose its coarse column. Times are the least of three passes of `ColumnDecoder.readKeys`,
on 32 cores with a load of 65 to 200; they vary by a third between runs. The harness was a throwaway and is not in the repository.

## Model

Bits per value in NumPy. Each column adds to the one before, except that the last two use ANS.

| Column | Version 2 | Rice | + differences along rows | ANS for Rice | + least squares on 11 neighbours |
|---|---|---|---|---|---|
| AVHRR OI variables | 3.19 | 2.60 | 2.14 | 2.08 | 1.93 |
| AMSR2 variables | 3.06 | 2.49 | 2.39 | 2.33 | 2.09 |
| Sentinel-5P `lat` | 6.08 | 5.81 | 3.16 | 2.95 | 2.76 |
| VIIRS `lon/coarse` | 2.88 | 2.71 | 1.66 | 1.45 | 1.13 |
| The day's `nir` | 9.93 | 9.35 | 9.35 | 9.33 | 9.16 |
| The day's `power` | 27.23 | 26.61 | 26.61 | 26.67 | 26.66 |
| The day's `classification` | 1.32 | 0.84 | 0.85 | 0.61 | 0.58 |

| Option | Decision |
|---|---|
| Rice codes with separate streams of low bits and unary parts | Built. Quotients are distances between set bits, which `BitLister` lists, so no value waits for the one before. Adds about 0.35 ns |
| Vectorized ANS with 32 states | Expected to gain 0.2 bit on noise, and gained none: its states and class codes cost as much. It wins only below 2 bits, and patches on a stream of zeros get that too (`classification`: 0.57). Not built |
| Differences of the present readings' residuals | Built. They give most of the gain of two-dimensional prediction, keep the vertical filters' strips, and need no rule for missing neighbours |
| Least squares on neighbours | Up to 0.7 bit more on real coordinates, but the left neighbour makes decoding serial. Not built |
| Smoothing the levels along a row | At most 0.2 bit, on the day only. Not built |

## Coordinates

**A polynomial in place of the transform.** Evaluating a projection for each pixel would tie stored data to one version of its code. A polynomial of
degree 8 or less for each chunk, with exact corrections, needs only additions and multiplications. What remains is about the rounding noise of the
original transform: `lat` and `lon` of a Landsat scene fall from 48 bits to 4.0, and those of a raster across the antimeridian from 37 to 4.4.
The same surfaces predict quanta (the day's swaths: 1.3 to 0.65 bit) and the times of tracks (2.3 to 0.05).

**Tracks of scaled integers are no longer refined.** They nearly always touch a boundary, so the disk read 11 bits of residuals and 1 of quanta even for
an aligned grid. With a surface they take 5.8 bits. They now cross the link whole, where only a few buckets did; the capped day was not measured with that.

| Mistake | Effect |
|---|---|
| Surfaces also replaced the axes of regular grids | Saved 0.05 bit, and prevented mapping once for each row. Axes are now kept |
| Scalar loops added the predictions, in the hope of auto-vectorization | Tracks took 1.5 ns, and 1.1 with explicit vectors; a raster's `lat` 1.8 and 1.0 |

## What the day reads

Entropies follow from the generator's noise.

| Columns | Version 2, GB | Version 4, GB | Bits: version 4, entropy |
|---|---|---|---|
| Residuals of events | 7.9 | 7.9 | About 1.4 above: a quantum of 1/120° is 1.07 times a power of two, so its width wastes 0.9 bit, and buckets have headers |
| Residuals of swaths and of float64 tracks | 5.5 | 5.4 | Not computed |
| Scaled int32 coordinates of tracks | 10.1 | 5.2 | 5.8, at most 6.1 |
| Coarse coordinates of events | 2.9 | 2.7 | 11.3 a point; not computed |
| Other coarse coordinates | 2.2 | 0.7 | |
| float32 `power` | 8.6 | 8.4 | 26.7, 25.9 |
| float32 `chlorophyll` | 2.2 | 2.1 | 25.5, 24.3 and the bitmap |
| Other variables, times and axes | 39.7 | 37.2 | The events' `bt11`: 10.07, 9.69 |
| Total | 79.1 | 69.6 | |

The rest is mostly noise. The largest remaining waste is the residuals that the disk reads whole (13 GB), of which a query needs a few buckets.
Next are bitmaps, which are not compressed further (0.7 bit of `power` against an entropy of 0.2), and Rice's 0.2 to 0.3 bit over a Gaussian.

## Choice for each column chunk

The target of 7.3 s has 233 core-seconds for 11.7 GB, so a bit is worth 2.5 ns, and 0.3 ns of decoding an eighth of a bit. A column chunk that saves less, and also less than
an eighth of its bytes, keeps its encoding. No chunk may grow, so the plan's lengths bound the scratch file and the segment.
