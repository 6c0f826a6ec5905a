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

## Measurements

Three alternating runs each of `5527d17e` and `daf1b6aa`, on 8 cores of an idle machine with 2 compute nodes. The figures are seconds with the defaults.

| Files | Before | After | Compute nodes' CPU, before and after | `--keep-both` |
|---|---|---|---|---|
| 200 tracks | 6.8, 7.4, 7.4 | 6.4, 5.7, 6.1 | 18 to 21; 7 to 10 | 3.8 to 4.6 |
| 2,000 tracks | 49.2, 50.1, 47.6 | 46.5, 48.8, 52.7 | 188 to 200; 130 to 149 | 13.5 to 15.9 |
| 1,000 runs with equal ranges | 47.7, 54.1, 47.7 | 10.8, 9.4, 8.5 | 199 to 227; 6 to 8 | 4.3 to 5.3 |

The estimate for 2,000 tracks had been a clear gain, and was wrong: they take as long as before, although none is skipped now. The screening costs about 60 ms per track instead of the expected 25,
and all of it is on one node, which runs three at a time. It was not profiled; the likely cause is the probes of about ten tables. That node had 1.0 GB of mapped pages resident, and no more anonymous memory than before.

## What remains

- That node reads each upload of its period once or twice, which bounds their ingest on a large cluster. This was not measured beyond 2 compute nodes.
- The leader still visits each intersecting tile per upload, and each table costs a probe per reading.
- Beyond the cache's limits, and for tiles of over 4 million readings, each upload reads its candidates. So it does for tiles that really share positions, and for runs with equal ranges that differ in under about 2% of
  their values. These are slow instead of unchecked.
- The entries take up to about 3 MiB of the heap's margin.
