# Segments

## Problem

With [a queue per disk](disk-queue.md) and [whole tile units](tile-units.md), the cold day is 5.4 times as fast as 4cb9b28, and disk requests still
limit it. The target is 12. An ingested file is a few minutes of one orbit, whereas a query wants one region over a long time.

## Design

Compaction copies the chunks of a period, unchanged, into segments that each hold one compact region. It is behind feature level 3, and off by default.

| Decision | Reason |
|---|---|
| A segment is [a tile file of format 3](segment-format.md), with a member per chunk, a description of itself, and parity | Storage, scrub, repair, caches, bucket reads and the scan work on it unchanged |
| A tile keeps its logical row; a segment is [a record of a file](segment-catalog.md) | Ids, versions, snapshots and kept states do not change |
| One command swaps inputs for outputs, and takes a catalog version | At each layout, every chunk of a retained tile counts in exactly one file. Backups and the rollback check cover the swap |
| Only active queries pin a layout; [the others filter members by version](segment-queries.md) | Inputs can be deleted within minutes, whatever the retention |
| Compute nodes plan and build, read every copy back, and verify it without the writer's code | It is the first code that deletes live data by design |

## Segments do not speed up the cold day with large tiles

The guess was that long column runs would halve the disk requests. Seed 1, 60 queries, `--tile-factor 8`, on a machine with a load of 2 to 8
times its cores, so that only requests and bytes are comparable. Each figure is one run, and all digests were equal. Compacting the 10.9 GB on
unthrottled disks took 34 to 36 s.

| Layout | Disk requests | GB from disks | GB sent |
|---|---|---|---|
| Tiles | 27,700; 25,100 | 20.1; 19.2 | 12.0; 11.4 |
| Segments from batches of 4 to 8 days | 27,700; 26,100 | 21.9; 20.6 | 11.6; 11.1 |
| Segments from one batch per dataset, the default here | 30,700 | 24.4 | 11.8 |
| That, with units of 32 million readings, cut by their selected share | 29,700 | 24.8 | 11.8 |
| One batch, with `typical_query_degrees=120` and `typical_query_seconds` of 2 days | 28,700 | 20.9 | 12.2 |
| That, with those units | 29,800 | 22.5 | 12.8 |

A trace of every request in the run with 26,100, replayed through the storage node's planning of reads:

| Finding | Figure |
|---|---|
| Requested bytes, and the reads of 1.25 MiB that would hold them | 15.8 GB; 12,100 |
| Of those, coordinate residuals, which the disk reads whole and no cache keeps; the buckets that were selected of them | 5.0 GB; 0.26 GB |
| One job's bytes of one column of one segment, on average | 1.1 MB, so that rounding up to whole reads alone gives 20,300 |
| Gaps that were read between selected chunks | 5.3 GB, and 8 GB with one batch per dataset |
| Indexes | 660 reads |

The day's large tiles already have runs of a megabyte. Most of its bytes belong to boxes of a continent or more, often over a part of the time. The Hilbert
order interleaves times, so such a query reads a segment's other times as gaps, and the more so the longer the segment lasts. Larger units gained little,
probably because a task's input is limited to 12 MiB on a node of 256 MiB.

| Requested from storage, by kind of column | GB | Sent, GB |
|---|---|---|
| Coordinate residuals, filtered by bucket | 5.0 | 0.26 |
| Whole coordinates: exact, and coarse | 0.9 or more, and 0.7 or more | The same |
| Variables, times and the rest | About 9.2 | The same |

## Small tiles gain

`--tile-factor 1 --scale 0.2`, seed 31: 1,915 files of 2.5 GB, 8 compute nodes, 60 queries. One run each, with equal digests; compaction took 12.5 s.
This is not T19's set-up, and a 2° box was not measured.

| Layout | Disk requests | GB from disks | GB sent | Total, s | p95, s |
|---|---|---|---|---|---|
| Tiles | 16,400 | 7.0 | 2.1 | 15.4 | 5.1 |
| Segments | 8,400 | 5.6 | 2.5 | 8.8 | 3.3 |

## Next steps, by expected gain

The gains are bounds from the trace. Step 3 has since been built, and 4 and 5 examined; see [full-size disk reads](full-reads.md).

| | Step | Bound | Cost |
|---|---|---|---|
| 1 | Store residuals by bucket across a section's chunks, so that a disk reads only the selected ones | 30% of the requested bytes; without any residual reads, 20,700 requests for 25,400 | A layout of its own. The selected buckets are scattered, so it pays only if they are grouped into few runs |
| 2 | A denser codec, applied at compaction | 0.7 of the variables' bytes is 17% of all, and more hits in the caches | Decoding time |
| 3 | Order a segment by period first, and then along the curve | With no gap at all, 20,300 requests for 25,400, and 5 to 8 GB | A small box over a long time needs one read per period |
| 4 | Longer runs per task, by reading a unit column by column | From 20,300 toward 12,100 requests, once 3 has removed the gaps | Memory, or a second pass |
| 5 | Load the requests of different queries for one segment together | Joining all within 3 s, at one replica, gives 17,800 for 25,400 | Waits, and the choice of a replica |
