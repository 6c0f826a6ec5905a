# An index of readings for the duplicate check

## Problem

To keep n overlapping files from costing n² / 2 comparisons, the check read [at most 32](screening-candidates.md#which-tiles-are-read) of them, or 4, or 1,024. So it missed a few repeated readings
([K920](bugs/bug-K920-few-repeated-readings-among-many-tiles.md)) and copies of old runs ([K973](bugs/bug-K973-copy-of-an-old-run-accepted.md)). The 32 were also most of its cost.

Excluding one common reading takes several bits for every stored reading, and an upload can touch them only in proportion to its own size if they are merged across tiles.

## Options

Only the last was built. The other figures are estimates, for 2,000 tracks of 86,400 readings.

| Option | Verdict |
|---|---|
| Read every candidate | 1,500 s or more, against 128 s for the ingest |
| A filter or sorted keys per tile, in its file | Still a step per pair and reading, and another tile format |
| A polyline with error bounds per track | About 16 KB each, but useless for scattered points |
| Screen all pending uploads in one scan | Divides the quadratic cost only by the number in flight |
| One Bloom filter for many tiles | It does not name the tile, so each real overlap costs reading them all |
| A hash table of all readings, as a cache on a compute node | Chosen |

## Design

- **The leader drops nothing.** `CandidateSearch` selects as before, and `ScreenedSearch` names every other intersecting tile by its blob id, without building its profile. The node answers
  for the tiles that it has cached, and the next round locates up to 1,024 others. A tile that passes is compared as before, so the screening decides no conflict.
- **The cache needs no invalidation,** since blobs are immutable. A restart, an eviction or a full disk only costs reading.
- **A slot has 32 bits:** a fingerprint of the time and cell, and the tile's ordinal in its table. Tables grow to 128 MiB. A probe covers the up to four cells of a partner.
- **Runs have all their positions in common,** so they need values: the ranges from the index, and only if those are equal, 256 readings that a hash of position and time selects alike in every tile.
- **One node per dataset and period screens.** Otherwise each of c relays would read every tile, which is more than the former 32 reads on a large cluster.

## What remains

- That node reads each upload of its period once or twice, which bounds their ingest on a large cluster. This was not measured beyond 2 compute nodes.
- The leader still visits each intersecting tile per upload, and each table costs a probe per reading.
- Beyond the cache's limits, and for tiles of over 4 million readings, each upload reads its candidates. So it does for tiles that really share positions, and for runs with equal ranges that differ in under about 2% of
  their values. These are slow instead of unchecked.
- The entries take up to about 3 MiB of the heap's margin.
