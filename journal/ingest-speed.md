# The speed of ingest

## Problem

The 4,476 granules of `swath` took 48 s on 16 quiet cores, with 4 storage and 8 compute nodes. The target is a third of the time that
the peers take to prepare their Parquet. The run did not look CPU-bound, so the first suspects were the disk and the pipeline.

The figures here are from 6 shared cores, with 2 storage and 2 compute nodes whose data is on tmpfs. They are CPU seconds, because wall
times on that machine mean little. [Benchmarks](../docs/benchmarks.md) has the runs on a quiet one.

## The disk, on the shared machine

640 files of 2.5 MiB from 32 threads, each written, synced and renamed, and its directory synced. Two runs each:

| Writes | MB/s | System time per file, ms |
|---|---|---|
| Buffered, after a 36-byte header (as built) | 1,793, 1,540 | 2.3, 3.1 |
| Buffered and aligned | 1,804, 1,518 | 2.2, 3.3 |
| `O_DIRECT` | 1,676, 1,681 | 1.1, 2.2 |
| `O_DIRECT` after `fallocate` | 1,732, 1,755 | 1.6, 1.7 |
| As built, without the directory's fsync | 1,838, 1,652 | 2.0, 2.4 |
| As built, from 96 threads | 1,805, 1,501 | 2.6, 3.4 |

So alignment, larger batches of fsyncs and more threads gain nothing, and the 22 GB of replicas need 13 s of the disk.

An earlier test had given 850 MB/s buffered and 2.2 GB/s with `O_DIRECT`. The likely difference is memory: the test above reuses its
pages, and this virtual machine's first touch of a page costs 2.4 to 4 s of CPU per GB. That is 50 to 90 s for the replicas' page cache.
`O_DIRECT` would avoid it, but only by making the first query of each tile read it from disk and pay the same. It was not built.

## CPU

A third of the granules kept the 6 cores 92% busy, at 90 ms per tile, compilation included:

| Process | ms per tile | Largest parts |
|---|---|---|
| Client | 45 | JIT compilers 22%, inflate 11%, SHA-256 5%, statistics 4%, reading 4%; no other part above 4% |
| Compute node | 26 | JIT compilers 24%, sockets 17%, the spool's write and deletion 10%, quanta 8%, statistics 6% |
| Storage nodes | 11 | `write` 34%, sockets 23% |
| Coordinators | 7.5 | Ratis and thread wake-ups; no hot spot |

At that rate the dataset needs 25 s of 16 cores. Garbage collection in the client, another suspect, paused it for 0.5 s of 24. The
predictor search, all encoding passes together, is about a tenth of the client.

Much of the cost does not depend on a tile's size: 4,476 granules of 32 x 32 cost 129 s of CPU on the full set-up, 55 s of it on the
eight compute nodes, each of which compiles the whole path for its 560 tiles.

## Changes

497 granules, three alternating runs each:

| Compute nodes | CPU, s | Of which the validating threads |
|---|---|---|
| Before | 16.3, 19.3, 17.3 | 6.8, 9.0, 6.9 |
| Quanta and their hash in vectors, alone | 18.8, 18.3, 17.9 | 8.2, 7.6, 7.2 |
| That, and the validator in the start-up warm-up (chosen) | 13.5, 16.0, 15.2 | 5.0, 6.0, 5.8 |

Vectors alone gained nothing: until C2 has compiled it, the vector loop is far slower than the scalar one, and a node sees too few
tiles to win that back. The warm-up with the scalar loop was not measured. The two nodes' CPU at start was 18 to 26 s either way.

| Client | 497 granules, s | 1,492 granules, s |
|---|---|---|
| Before | 30.7, 33.7, 32.4 | 63.4, 55.9 (with the vector quanta) |
| Transparent huge pages | 30.8, 36.2, 34.2 | |
| The nodes' compiler directives | 31.0, 35.6, 34.1 | |
| Those and `-XX:FreqInlineSize=100` | 26.4, 30.0, 28.6 | 51.3, 57.0 |
| `-XX:FreqInlineSize=100` alone (chosen) | | 52.7, 53.4 |

## Result

On the quiet machine, two ingests took 32.7 and 39.7 s, and one of `baseline` 31.2 s: no gain in wall time was shown. The first, on
memory that had never been touched, was CPU-bound, and its storage nodes used 119 s against 40 to 47 s later, as the cost of first
touches predicts. The second used 328 s of CPU against 414 s for `baseline`, but left half of the cores idle. It followed the deletion of 22 GB on a
disk mounted with `discard`, so the disk may have been the limit there; that was not measured.

## The disk is what varies

Three more ingests on 16 vCPUs of an idle machine, two of them with `vmstat`. Compute nodes no longer give their control path to C2
([jit-warm-up.md](jit-warm-up.md)); the encoder is unchanged.

| State of the machine | Wall, s | CPU, s: client, compute, storage, coordinators |
|---|---|---|
| After an earlier ingest was deleted | 24.8 | 167, 96, 50, 20 |
| Just after generating 13 GB of granules, and `sync` | 40.4 | 177, 114, 110, 19 |
| The same without `sync` | 50.5 | 188 in the client |

The first run keeps the 16 cores busy and writes 1.1 GB/s. In the second, the virtual disk took only 440 MB/s for 24 s, with 20 threads blocked, and then
950 MB/s. No saving of CPU shortens such a run: two replicas are 22 GB, and the spool never reaches the disk.

The client needs 2.8 s for its first tile, until C2 has compiled the encoder. Nothing shortened that. 640 granules to a server that discards them, on 4 shared vCPUs,
one run each:

| Client | First tile, s | Wall, s | CPU, s |
|---|---|---|---|
| As built, twice | 2.8, 2.8 | 8.8, 9.0 | 30.5, 31.4 |
| C2 only for the encoder and the readers | 3.5 | 9.1 | 28.1 |
| That, without vector bounds checks | 3.0 | 8.5 | 26.4 |
| That, with the encoder's thresholds x 0.1 | 2.5 | 15.3 | 54.6 |
| That, with all thresholds x 0.1 instead | 3.9 | 10.0 | 31.1 |

## Not built

- Sending a client's tiles through fewer compute nodes would save their compilation, but a small node admits only 4 uploads at a
  time, and the chosen nodes would be stragglers in every query.
- Keeping small tiles in memory instead of the spool would save at most 3 ms of the 90, and would need more than the relay's 16 MiB.
