# Merging the engine of 846ce79

## Problem

Commit 846ce79 had regions, cooperative scans, a disk cache, deadlines, sparse blocks, kept states and projected grids, and was never released. Since its parent d6359ce,
main had gained several hundred fixes in the same files. On capped links its p95 was 2.6 times as good as main's, and on hard disks 2.9 times as bad.

## Options

| Option | Verdict |
|---|---|
| Port feature by feature | Not possible: it is one commit, and its features share a rewritten executor |
| Take its tree, and apply main's fixes again | Not tried. Main had rewritten ingest, placement, repair and backups |
| **One three-way merge, by layer** | Chosen. 396 files conflicted. 846ce79 won in the format, scan, accumulators, planner, driver and executor; main in ingest, storage, the catalog, the coordinator and the clients |

The six bottom modules were merged twice: against 4cb9b28 in a trial, and that result against 0.4.0, which left 21 hunks instead of 148.

## What merged silently

| Hazard | Handling |
|---|---|
| Raft command 30 reserves blob ids in main, and deletes tiles in 846ce79 | Main's stored messages were kept, and gained one field. `StoredFieldsTest` pins them |
| `AttemptReport` 10 was taken by both after the trial | `protoc` refused it |
| `PlanShape` 9 and 10 are stored, and no longer used | `StoredFieldsTest` reported them. It now pins reserved numbers too |
| Column flag 4, and content hashes of encoded bytes | Flags are read by tile version; format 1 can still be written |
| The edge tolerance was in `Grid`, which 846ce79 had split | It is a component of `GeographicMapping`, so that grids with different tolerances are unequal. The kernels take the mapping instead of four numbers, which made every caller without the tolerance a compile error |
| Block ranges from bounds (`forEachRectangle`) lacked the tolerance | Found by reading. A reading on an edge could have mapped to a block outside its task's |
| `ChunkReader` opens columns lazily, so its limit on idle decoders counted nothing | Its test failed |

## A mistake of main's that the merge showed

e0632889 added `-XX:MaxInlineLevel=3` to keep a storage node with TLS within its memory, and the same edit also reached the compute nodes' options. The comment there, about storage nodes, gave it
away in a conflict. Compute nodes no longer have it.

## Left out

| Part | Reason |
|---|---|
| Footprint ingest, scenes, shards, detached queries, bulk deletion, parallel downloads | They have [open problems](unreleased/open-problems.md), and land separately. The scan of footprints is merged; no tile has their columns yet |
| Unshuffled result chunks, NetCDF-4, four days of retention | They change what released clients and users get |
| The [warm-up on a cluster within the process](unreleased/query-warm-up.md) | 13 MiB per node, and never run at scale |
| Its link monitors, upload limiter, generations and checkpoints | Main has its own, with more fixes |
| The deletion of `node.loop_core` | The key is documented, and an unknown key is fatal |
