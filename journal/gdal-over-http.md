# GDAL over HTTP, ranges, and the token of a lazy result

## Problem

GDAL's Zarr driver takes any chunk that it cannot fetch for an empty one ([K73](bugs/bug-K73-gdal-over-http.md)). Errors with the status 200
covered a live coordinator, but a dead one sends nothing, and the read succeeded with empty cells. The server also ignored `Range`, so fsspec's
`cat_file(url, 16, 32)` returned a whole object.

## Options

| Option | Verdict |
|---|---|
| Keep Zarr, and state the limit | A silent wrong grid |
| One Zarr shard per array | GDAL 3.12 cannot open shards |
| An uncompressed GeoTIFF or NetCDF | Offsets are computable, but a missing range can read as zeros |
| Export a compressed GeoTIFF on the cluster | A second stored form of a result of up to 256 GiB, with its own retention and repair |
| A GeoTIFF whose tiles are zlib streams of stored blocks | Chosen. Every tile has one length, so any range is computable, and a tile that did not arrive fails to inflate |

The first three were not built here. `Deflater` at level 0 would do, but its block sizes depend on the version of zlib, so the ten lines of framing are ours.
The tables of offsets are computed per range too: they can have millions of entries.

A south-up file would map each tile to one chunk, but `gdalbuildvrt` rejects it and it would differ from `--output`. So the file shares `GeoTiffLayout`
with the export, and a cache of decoded chunks (1/32 of the heap) serves the tiles that straddle chunks. The coordinator that receives the request converts,
and reads the Zarr store from the leader with the client's token. It so inherits elections, revocation and the wait for lost slices, and each request
asks the leader once, also if the cache has its chunks.

One run on a host with a load average above 100, through a follower or leader as it came:

| Array | Python client | rasterio, all bands | curl |
|---|---|---|---|
| 360 x 180 | 0.03 s | 0.07 s | 0.03 s |
| 9,000 x 4,500, 162 MB | 0.8 s | 9.6 s | 7.8 s |
| 1,440 x 720 x 32 bins, 133 MB | 0.1 s | 41 s | 11 s |

Chunks are fetched one at a time, and GDAL reads band after band, so a histogram that exceeds the cache is decoded once per bin.

## The refusal

`zarr.json` is refused only for a `User-Agent` of `GDAL/`. The test of `Accept` headers that finds a renamed GDAL also matches ordinary clients,
which may then get an undecodable error for a chunk, but must be able to open the store. GDAL prints `No such file or directory`, and not our message.

## Ranges

One class answers `Range` and the conditional headers for coordinators and compute nodes. An object's ETag is its CRC32C and length; a slice pack's is
that of its index, which has the checksums of the rest. A follower cuts the range from the leader's whole chunk after charging it to the budget of
responses: cutting first would charge a slow client for 33 kB while it holds megabytes.

## The token of a lazy result

A pickled lazy result held the user's token, and notebooks and Dask schedulers keep pickles. It now holds a token for one query: the query's id
and the id of the requester's token, signed with the cluster secret. Nothing is stored, and revoking the user revokes it. The admin's token id is a
constant, so its signature also covers that token's hash. The client fetches the token when it opens the result: fetching it while pickling would make
pickling depend on the network. In its own process the result keeps using the client's connections.

A test's proxy in a Python thread deadlocked, because rasterio keeps the GIL during some of GDAL's requests. It is a process now.
