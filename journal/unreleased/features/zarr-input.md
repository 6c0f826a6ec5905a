# Ingesting Zarr stores

## Problem

A Zarr store is an archive, not a granule: it can hold decades, it grows by appends, and it often lives in a bucket. Ingest refused it.

## Libraries

zarr-java does not resolve as published. `blosc-java` resolves only in version 0.1 of 2023, with one native library per operating system, and a corrupt frame would be decoded in
native code. Blosc's frame is a thin container around LZ4, zstd and zlib, which libraries decode; with BloscLZ and the bit shuffle it takes about 130 lines. The metadata is JSON.

## One tile or many

| Option | Why not, or why |
|---|---|
| One tile per store | Refuses any store above 2^30 readings or the heap, and an append replaces everything |
| One tile per time step | Decodes a chunk of N steps N times, and makes tiny tiles of small grids |
| Whole chunks along time, from 2^22 to 2^26 values | Chosen. The length depends on neither the number of steps nor `--variables`, so ids survive an append |

A store is not divided in space, so one step must fit in the heap, like a file.

Staging a tile's objects on disk, as for other remote files, was rejected: which variables are needed is known only once the layout is resolved from the coordinates.

## Unchanged tiles

A tile's revision lists its chunks' revisions. Two things defeat that after an append by xarray: one chunk often holds the times of all tiles, and `lat` and `lon` are written again, with the
same bytes. The first was foreseen, and the second failed the test. The times are now compared by value, and axes and scalars by a checksum. Static arrays of two dimensions that an append rewrites
still make every tile be read again on a file system, which costs time and changes nothing.

## Fill values

The versions differ. In version 2 xarray and GDAL mask `fill_value`. In version 3 xarray masks only `_FillValue`, which it writes in Base64 for floats, and zarr-python omits chunks that equal
`fill_value`, so an absent chunk of zeros is data. Hence only a 404 means absent: taking a 403 for it, as for sidecars, would store zeros silently.

## Checks

`tests/formats/test_zarr.py` compares 473 arrays (11 types, 43 encodings) with zarr-python, and packed variables with xarray. Four real NetCDF files (GHRSST L4 and L2P, ASCAT, OISST), converted by
xarray to both versions, gave the originals' readings. A raster from `gdal_translate` was refused at first, since GDAL states its projection in `_CRS`. No published store was available.
