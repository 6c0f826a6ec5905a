# Coarse coordinates: half the bytes for grids in decimal degrees

## Problem

The 12 public queries read 19.1 GB, 4.2 bytes a reading, and lat and lon were about 2.4 of those. Moving a byte costs 0.65 ns of CPU,
close to the same transfer in C ([transport.md](transport.md)), so the transfer alone took 12 of the 32 core-seconds that a 2-second
run has. At full size, storage egress is the limit outright. Most of a coordinate's 9 to 11 bits are geolocation noise, which a
0.05° cell does not need.

## Options

| Option | Bytes | Verdict |
|---|---|---|
| Share reads among concurrent queries, through a cache | Estimated 13 GB | Not built. Queries must give the same region to the same node and keep in step; the estimate was 7% of the CPU time, and nothing for a query alone |
| Coarse bits first, fine bits only for readings near a cell edge | | Not built. Every chunk has such readings, so every chunk's fine bits are read |
| **Store the quantum too, and make it sufficient** | **10.1 GB, measured** | Chosen |

People ask for grids such as 1°, 0.25°, 0.05° or 1/24°, with round origins. If every cell edge is a multiple of 1/Q degree,
`floor(Q * coordinate)` determines the cell. The decoder returns the quantum's centre, and the mapping code is unchanged.

Mean bits per value, lat + lon, on 47 granules (a NumPy model of the codec; the exact columns take about 19):

| Q | Line through two rows | Fixed-point filter over 8 rows | Also covers |
|---|---|---|---|
| 100 | 2.09 + 2.20 | 1.20 + 1.44 | |
| 200 | 2.15 + 2.30 | 1.30 + 1.53 | 0.025°, 0.125° |
| 600 | 2.59 + 2.59 | 1.47 + 1.79 | 1/12°, 1/24°, 30 arc-seconds |

The first guess was the existing linear predictor. Its residuals on a rounded ramp are -1, 0 and 1, which take two bits, and tiles
would have grown past 0.9 times their NetCDF. A filter predicts between two integers, so the residuals are -1 and 0. With it Q = 600
costs less than Q = 100 did. Tiles grew from 76.0 to 79.4 bits a reading, or from 0.85 to 0.89 times the NetCDF.

## Exactness

The mapping to cells is defined in float64, with rounding: -1e-30 + 90 is 90, so that latitude belongs to the row above its quantum. Two rules
close the gap (`CoarseCoordinates`). A chunk stores no quanta if a coordinate is within 1e-11° of a boundary without being exactly on
one. Only multiples of 1/8° can be exactly on one, so each query compares the cells of those 5,760 values with their quanta's. An
upload is refused if its quanta do not follow from its coordinates.

## Cost

- A grid with other edges, a chunk that a mask cuts, and an expression that names `lat` or `lon` read the exact column, as before.
- Coordinates stored as scaled decimal integers often lie on boundaries, so their chunks get no quanta.
- Ranges became shorter, so the cost per range now outweighs the cost per byte: storage nodes' CPU fell by about a quarter, not by half.

Format version 2 removes most of the first two costs; see [read-volume.md](read-volume.md).

## Refining float64 rasters

Version 2 first refined any coordinate whose coarse column saves 2 bytes a value, however much the exact column grew. That rule was made for
float64 tracks, and the archive day has no projected raster. Comparing the versions on the published sample files found its cost:

| Data | Exact coordinates, version 1 and then 2 | Tile |
|---|---|---|
| A Landsat band in UTM, whose smooth float64 coordinates predict well | 400 and 634 KB | 1.44 times version 1 |
| 16 tracks of the archive day, half of them float64 | 224 and 297 MB | 1.09 times version 1 |

The rule now applies only to chunks of points. A raster keeps its coarse column, so aligned grids read as little as before; other grids read its
plain coordinates, as in version 1. A grid at a raster's own resolution cuts every bucket, and would have read the longer column whole.
The Landsat tile is now 0.98 times version 1. Tracks keep their growth, since the day reads 3.9 instead of 14.7 GB of their coordinates.
