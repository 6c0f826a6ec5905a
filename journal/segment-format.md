# The format of a segment

## Problem

A segment mixes the chunks of thousands of tiles, whose variables, packing and quanta can differ. Storage, scrub, repair, caches and the scan
all address a file as a grid of chunks and columns, and should not change. Compaction then deletes the tiles, so a wrong segment loses data.
The options were compared by argument; the figures are of 80 synthetic granules of 512 x 512 readings, on a loaded machine.

## Differing packing

| Option | Outcome |
|---|---|
| Convert to one packing | Changes values, or widens them all to float64 |
| A run of chunks per packing, each with an index of its own | A product that scales each file differently gets a run per tile, which is the layout that segments replace |
| **One grid, and a schema per chunk** | Chosen. A view of the index per schema has the descriptors, and keeps the file's numbers |

A variable that a member lacks costs 6 bytes a chunk. The methods that describe a packing without naming a chunk throw on the whole index,
because the first schema's answer would be right in nearly every test. Chunks are grouped by schema only within a section, which keeps the locality
that the catalog prunes by. The 80 swaths' indexes took 95 KB, and their segment's takes 81.

Memory is reserved from an index's length, and a parsed descriptor is several times its encoded size. The index is therefore padded, and a segment
of 20 columns has at most about 1,800 schemas.

## The description is not in the index

The plan put it there. But a member's id and content hash take 86 bytes, and a segment of a region has only a few chunks of each member, whose records take
63 bytes each. Every segment also lists all inputs of its compaction. Queries need only the versions, so the rest is a block that they never read.

## Chunks of format 1 are copied, not transcoded

The plan was to transcode them. The decoder turned out to need no version: a residual's first byte tells the two encodings apart, and format 1's coarse
columns obey format 2's rules. Copying gives the exact length before any read, and leaves one path to verify. The price is that old tiles keep their
plain coordinates and unsplit residuals, about a quarter of the archive day's bytes ([read-volume.md](read-volume.md)); they do gain the short index. Transcoding
needs a spool or two passes, because the index precedes the chunks. It belongs with a denser codec, in a rewrite of segments.

## Duplicate checks on a compacted tile

The comparisons walk a tile by its chunk numbers, and one of them matches those numbers between two tiles. Instead of teaching each about segments,
`MemberIndex` rebuilds the tile's own index from its segments, one at a time, and maps each column chunk to its location. The verdicts are then those of the
tile's file. A segment does not record a member's format, so `SampleMatcher` now tells the two chunkings of points apart by their lengths alone.

## Parity

| Option | Outcome |
|---|---|
| XOR over column chunks, which have checksums | They differ in length by a factor of 10^4, a sector spans several, and the index is not covered |
| Reed-Solomon over pages | Survives several losses in a stripe, but needs field arithmetic on storage nodes without the Vector API |
| **XOR over interleaved pages, each with a CRC32C** | Chosen |

A block's checksum does not say which of its pages is wrong, so the pages have their own. Interleaving turns one long damaged range into single losses of many
stripes. Two unrelated bad sectors share a stripe with a probability of `1/S`, or 0.1% in 256 MiB. The segments are 1.017 times their tiles.

Rebuilding page by page would have read a 256 KiB buffer for each of 63 other pages. Adjacent pages have adjacent partners, so a window of 32 costs the same reads.

A trailer makes any contents pass their checksum. A lost parity block is therefore computed only from a body whose every block has been verified;
otherwise it would certify the damage.

## Verification

Comparing the copied bytes would miss a wrong schema, member or statistic, which are what the writer computes. The verifier decodes both sides instead.
It takes 30 ns a reading against the writer's 4, so it is most of a compaction's CPU time, and about as much as encoding the tile at ingest.
