# From finished blocks to the client's disk

[The unreleased commit's entry](../result-shards.md) has the first design of shards and of the download order. This one covers their
merge, the files of zeros, and the client's CPU time.

## Problem

After the last slice, the client wrote a file for each empty chunk of a count, read every file back for the output's checksum, and then
synced them all. In 60 queries of the cold day that tail averaged 105 ms, and reached 690 ms, although the output was in memory. A result of 80 GB
had 119,000 files, and a sparse count of 360 days 43,210, nearly all of them zeros ([K74](../../bugs/bug-K74-gdal-masks-zero.md)).

## Empty regions

GDAL masks the fill value, and reads an absent chunk as the fill value. So zeros need chunks, and the question is how few files can hold them.

| Option | Outcome |
|---|---|
| Zarr v2 metadata beside v3, with `"fill_value": null`, and absent chunks | Built as a script. GDAL 3.12.2 prefers `.zmetadata`, and gave the right mean, 0.023. **GDAL 3.13.3 prefers `zarr.json`, and gave 1.770.** zarr-python also warns. The guess came from the source of an older GDAL |
| Shards by default | GDAL 3.12 cannot open them |
| Hard links to one chunk of zeros | Rejected before: a write in place changes all |
| Stack chunks along the first axis, by joining their Blosc blocks without decoding | Not built. It needs one block size and shuffle flag for all chunks, which histograms and scattered values break, and gives chunks 256 cells wide and thousands high |
| **Shards on request, whose empty slots all refer to one chunk of zeros** | Chosen for `--shards`. zarr-python 3.4.1 and GDAL 3.13.3 accept equal offsets |
| **Merge a mostly empty result into chunks of up to 64 MiB** | Chosen as the default. Untouched Blosc blocks share one stream, so only the chunks with values cost time. Both GDAL versions read it |

Merging decodes and encodes on the client, and makes a reader decode more, so it starts at 1,000 chunks of zeros plus 16 per stored chunk. Its fixed cost
was about 100 ms, and a file of zeros took 55 µs in memory and 100 µs on the disk; the 16 is an estimate. All arrays get the same chunk shape, since
xarray's `Dataset.chunks` fails otherwise. Between the two regimes an empty chunk still has a file.

| The count of 360 days, 37 GB; one run each, on ext4 | Files | After the engine's end, s | Client CPU, s |
|---|---|---|---|
| 0.6.0 | 43,210 | 4.27 | 4.6 |
| Merged chunks | 730 | 0.58 | 0.8 |
| Shards | 190 | 0.10 | 0.3 |

## The tail of every download

- **The checksum comes from the packs' checksums.** `FileDigest` concatenates CRC32C values by polynomial multiplication, so its format is unchanged and no file is read back.
- **Files are synced during the download**, whenever 16 MiB or 128 files are waiting. These two were not measured apart.
- **The client's code is compiled sooner.** The guess was that system calls dominate. `perf` showed 50 to 62% of the client's samples in the interpreter, since
  `CompileThresholdScaling=20` had been tuned on results of a few files.

Medians of three alternating runs against one cluster, with a tenth of the cold day's tiles, on three cores of a busy machine. Milliseconds after the engine's end, with the output in memory:

| Result | 0.6.0 | Digests and early syncs | With `--shards` |
|---|---|---|---|
| 25 files | 41 | 15 | 22 |
| 269 files, 60 MB | 106 | 53 | 69 |
| 2,121 files, 193 MB | 360 | 32 | 21 |
| 1,517 files, 27 MB | 265 | 119 | 66 |
| 1,725 files, nearly all of zeros | 370 | 169 | 70 |

| `CompileThresholdScaling` (3 is chosen) | 20 | 4 | 2 | 1 |
|---|---|---|---|---|
| 17 files: user CPU, ms (9 runs) | 67 | 71 | 75 | 89 |
| 2,121 files: user CPU, ms | 522 | 445 | 431 | 376 |
| 1,725 files of zeros: tail, ms | 155 | 106 | 100 | 92 |

On ext4, with all changes, the last three results of the first table had tails of 181, 252 and 213 ms against 527, 394 and 434. Their system time rose by 40 to 70%,
probably because an early sync also writes the directory that is still growing. Adding the merge to the start-up cache's training run, with a cheaper fill of its empty block, took a merged result's tail from 201 to 167 ms.

A finished result of 1.1 GB took 1.2 to 1.3 s to download as shards, with the command's start, and 2.0 to 2.6 s as 10,800 files. `dd` with a sync took 1.1 s.

## Resuming shards

A shard only grows. The journal has each chunk's offset and checksum, so a later process adopts what is intact and appends the rest; a partial write or an earlier index
stays as unreferenced bytes. The unreleased commit truncated each shard after its last intact chunk, so every slice had to be verified before the first write.

A download of 1.1 GB survived the kill of one compute node, then of the client, and then of the other compute node. It resumed 609 MB, and its values equalled those of a fresh query.

## On the nodes

A mean of 40 GB with 2% of its cells filled had a flat profile: 34% of a compute node's samples in the workers, 26% in creating and verifying packs, and 10% in network I/O.
Bytes were the common factor, so the [codec for scattered values](../../result-codec.md#scattered-values) is now on. That result went from 2.7 to 1.0 GiB.
Its packs, about 12,000, then took 7 s or more to download beside their second copies, against 1 s for a plain copy: nodes of 2 GiB get slices of 4 MiB of state, which here is 90 KB of pack.
Sizing slices by their expected pack, and keeping new packs in memory, were not built.

## T16 is missed

On three cores the engine is the limit, and the wait was 1.03 to 1.17 times its time for 12 and 80 GB. That was misleading: [on 32 cores](../../../docs/benchmarks.md#large-results) the engine takes 3 to 10 s,
and the wait is 1.6 to 2.6 times as long. The runs had time limits, which cut off 80 GB without shards, one run with them, and all but one measurement of 0.6.0. The host was busy during the first run.

With shards, 80 GB took 16 s for 3.2 GB, while the client used 10 s of CPU time. So neither the client's cores nor the disk's bandwidth was the limit. On an overloaded machine, `strace` showed the
download threads waiting 12.6 s for sockets, and 3.4 s in writes. That points to the latency of each pack's request, in which the node first verifies the whole file. There, a finished result of 0.9 GB took 9.0, 7.4 and 6.5 s
with 4 connections, and alternately 6.4, 5.5 and 5.0 s with 16. `--shards` therefore uses 16 on a local cluster too; that has not run on 32 cores.

Not examined: the second copies, which start 4 s after a pack and are synced to the client's disk in this set-up, and several packs per request.
