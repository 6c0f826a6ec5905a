# The catalog's layout in memory

## Problem

The catalog must hold 10 million tiles of up to 16 sections, list a million of them in about a second,
serve a small query as fast as a small catalog does, and be snapshotted while commands keep applying on
one event loop. As protobuf objects a tile is about 20 objects and, by estimate, over 1.5 KB.

All figures are from `CatalogBenchmark` with 10 million tiles, on a shared and loaded machine; one run each.

## Choice

Columnar segments of 16,384 tiles per dataset, in order of version, in the heap. Columns hold what
selection reads; everything else is one varint record per tile. That is 443 bytes per tile, of which the
sections are about 290. RocksDB was considered and not built: the data fits in memory, and reads on the
event loop must not wait for a disk.

- **Order of version** makes pages deterministic for free. They do not depend on segment boundaries, so a
  purge or a change of leader between two pages changes nothing.
- **Snapshots share the arrays.** Rows are only appended, and the three mutable columns are copied on
  write. Capturing takes 5 ms; writing 4.0 GB takes 5.3 s on another thread.
- **Replica sets are interned.** Counting a lost node's tiles evaluates 13,695 sets, not 10 million tiles: 2 ms.
- **Hash indexes have 1,024 shards,** so that growth never rehashes millions of entries at once.

## Experiments

| Change | Before | After |
|---|---|---|
| Two bounding-volume trees per segment, shuffled ingest: one day, 20° | 47 ms | 3.3 ms |
| The same: all time, 1° | 219 ms | 40 ms |
| The same: 1 million tiles, a tenth of the period | 1.34 s | 1.65 s (worse) |
| Choosing the tree by the smaller selected share, instead of a fixed 1/16 of the period | 1.65 s | 1.19 s |
| No section tests for a tile inside the query: 1 million tiles, ordered ingest | 1.24 s | 0.62 s |
| Records in pages of 256 rows instead of one array per segment: heap at `-Xmx12g` | 6.03 GB | 4.44 GB |

A time and box summary per segment is enough only while tiles arrive in time order. A backfill in random
order makes every segment span the whole archive, hence the trees. Even with them a small query then costs
3.4 ms against 0.23 ms, because all 610 segments are searched. One global tree would remove that, but
needs rebalancing under purges; 3 ms did not justify it.

Wrong guesses:

- The fixed threshold sent a global query for a tenth of the period through the location tree, which
  visited every row in random order and lost to having no index.
- The heap was 4.42 GB at `-Xmx20g`, and so seemed fine. At `-Xmx12g` G1 has smaller regions, and
  rounded each segment's record array up to whole ones.

## Delayed retries after a purge

A retry is recognized by its request id, or refused because the tile id changed after its `base_version`.
Both need history, which a purge removes. Refusing every request older than the latest purge would be safe,
but with a short retention it would fail a long ingest because of unrelated tiles. The catalog keeps the
highest purged version for each of 1,024 hash buckets of tile ids: constant memory, never a missed conflict,
and a false one only for a request older than the retention whose bucket had a purge.
