# Full-size disk reads

## Problem

The emulated disk serves 150 requests a second of up to 1.25 MiB, so only the number of requests counts. With [segments](segments.md), the cold day took
26,000 to 31,000, no fewer than with tiles, where the requested bytes would fill 12,100.

**The result is 21,200, and 1.25 MiB of requested bytes still takes 1.7 requests.** All figures are single runs of the first 60 queries of seed 1, on 24 cores of a loaded
machine, with equal digests, and before compaction transcoded. The bytes that queries share vary from 0.8 to 1.6 GB between runs, which hides gains below 5%.

## The model

A NumPy script, which is not kept, took the bounds and column lengths of all 84,000 chunks from the tiles' indexes, and each query's columns from `ScanPlan`. It cut
segments with a copy of the k-d tree and covered each selection with the fewest reads, in about a second per layout. It has no cache and no sharing. Figures are per 60 of the 240
queries; 13,645 reads would hold the selected bytes. "Joined" reads a query's part of a file at once, and "per task" in units of 4 million readings.

| Layout | Joined | Per task | 2° box, all times: swath, events | The globe, one day: swath, events |
|---|---|---|---|---|
| Tiles of real size | 19,700 | 20,900 | 19, 390 | 59, 52 |
| Segments of 64 MiB in Hilbert order, as in 0.5.0 | 22,700 | 25,900 | 6, 24 | 244, 405 |
| Those, cut for boxes of 120° instead of 20° | 19,900 | 22,800 | 9, 36 | 164, 200 |
| Four periods, each in Hilbert order | 19,700 | 22,400 | 11, 39 | 149, 186 |
| A k-d tree within the segment | 19,200 | 21,700 | 11, 49 | 143, 164 |
| By time alone | 18,700 | 21,200 | 12, 56 | 110, 118 |
| **By day, then in Hilbert order** | 18,800 | 21,300 | 12, 51 | 110, 118 |
| That, with 128 MiB | 18,100 | 20,500 | 12, 63 | 89, 91 |
| By time, with 32, 256 and 512 MiB | 20,000; 18,000; 18,900 | 20,600; 20,500; 21,600 | 11 to 14, 60 to 115 | 147 to 58, 185 to 63 |

The k-d tree between segments already separates regions, so the order within one is best spent on time: any time range is then one run. A small box pays
twice the reads. Periods of 1 to 24 hours are equal; a day keeps the curve for dense data. The size stays at 64 MiB, since 128 gains 4% and halves the disks that
a region is spread over. The guess that a finer tree would beat a plain order was wrong: it cuts every run into pieces shorter than a read.

Even the best layout is only 8% better than large tiles, and a third above the bound: half of that is gaps, and half the last read of each run.

## The reader

The real day needed more requests than the model without any cache. The reader cut its ranges at 1 MiB, packed them into requests regardless of columns, and sent each
to whichever replica had the shorter wait. So one disk read was often made in halves on two disks.

| Change, in order | Disk requests | GB from disks | GB sent | Total, s |
|---|---|---|---|---|
| Tiles, in 0.5.0 ([earlier runs](segments.md)) | 25,100 to 27,700 | 19.2 to 20.1 | 11.4 to 12.0 | |
| Tiles; requests of whole disk reads, a preferred replica per file, and batches of adjacent requests | 21,000 | 18.5 | 10.9 | 19.9 |
| Segments, in 0.5.0 | 28,300 | 23.4 | | 24.9 |
| **Segments by day, with that reader** | 21,200 | 18.6 | 11.3 | 18.9 |
| Read-ahead after reads under 256 KiB, direct reads from the start, and units of 8 million readings | 21,100 | 20.2 | 11.7 | 19.0 |
| Units of 4 million again; read-ahead under 512 KiB; a preference of 4 times the wait instead of 2 | 21,000 | 19.8 | 11.5 | 19.0 |
| Read-ahead from the first uncached page | 21,400 | 20.5 | 12.0 | 19.3 |

The reader's three changes were not measured apart. **The last three rows show no gain in total.** Their queries shared less (1.1, 0.9 and 0.8 GB against 1.6), for no
reason that was found, and requests per GB sent fell by 3 to 5%. A replay of the trace predicts 5% for read-ahead, and the requests that the kernel added fell from 1,080 to 850, of which 420 are
files' headers. They are kept on that evidence. Larger units should gain 6% by the model, and were dropped since they leave fewer units than nodes.

A stronger preference raised the share of requests at a file's main replica only from 67 to 77%. With links of 400 Mbit/s, any preference cost 5% (34.3 s against 32.5) and 17% in p95, so
it now ends while a link has the backlog. That correction was not measured.

| Rejected | Why |
|---|---|
| Read-ahead in both directions, or in aligned blocks | 19,200 to 20,600 reads in the replay, against 19,000 forwards and 20,100 without |
| Whole blocks only for a file with a streak of short reads | 19,200 to 19,400 |
| Long reads through the page cache, to keep their remainders | 1.25 MiB takes 2.0 requests with `FADV_WILLNEED`, and 2.4 with `pread`. Huge pages in a mapping average 1 MiB per request, and read three times the bytes |
| Holding requests to join them | Windows of 0.3, 1 and 3 s would give 19,700, 18,700 and 16,900 reads for 20,100 |
| Delaying an upload's pieces for its share of the disk | They would block the reads on the same connection. Its admission waits instead |

## What remains

| In the trace of 20,100 reads | Reads |
|---|---|
| Coordinate residuals, of which a few percent are sent | Over 6,500 |
| Bytes that were read earlier in the run; within 3 s | 6,750; 1,860 |
| Shorter than 640 KiB in `scenes` in the first half of the run, when one query has 64 million cells. Its contributions limit a task to 0.2 million readings | 1,900 |

Such tasks are adjacent in the file and often on one node, a second apart. A job could fill its last read of each column with the bytes of waiting tasks, and keep them in the node's cache.

A storage node takes 1.0 ns per byte of long direct reads; the target is 0.6. During the day, a third of its samples were the JVM's compilers, runtime and interpreter, and under a tenth the
stubs that copy and checksum. Sending from the huge page would therefore gain little there, and was not built.

## Small tiles and small boxes

With `--tile-factor 1`, the compacted day took 23.5 s and 25,900 requests, 1.23 times the large tiles' time. Its queries select 22% more bytes, presumably because a chunk of a
small file covers more area. Compaction does not cut chunks anew.

Each section of a segment now covers its whole region, so the planner took a 2° box for millions of readings. An idle emulated disk also answers within 0.1 ms, and was taken
for memory. Parts of units are now sized by the share of the area that the grid has, and for hard disks unless the page cache served the reads. Disk requests, each query alone and cold:

| Box at a busy and a quiet site | 4cb9b28 | Before; tasks | After; tasks | Ratio |
|---|---|---|---|---|
| `swath` | 264, 361 | 53, 50; 23, 21 | 32, 38; 4, 4 | 8.3, 9.5 |
| `tracks` | 216, 74 | 35, 20; 27, 17 | 26, 15; 6, 2 | 8.3, 4.9 |
| `events` | 2,846, 1,404 | 89, 55; 29, 12 | 114, 79; 29, 12 | 25, 18 |
| `scenes` | 2,834, 972 | 1,226, 172; 413, 122 | 561, 84; 43, 6 | 5.1, 12 |
| All | 8,971 | 1,700 | 949 | 9.5 |

The busy scenes are 347 MB, or 265 full reads. Only the second run waited for the nodes' warm-up, so its tasks arrived at other times; the rise for `events` was not examined.

The 12 queries over `swath`, from 4,476 compacted granules on 8 compute nodes, took 9.1 s and 8,300 requests for 7.5 GB. 4cb9b28 was not run again; its recorded time is 213 s.

## The whole design against 4cb9b28

With format 4, the warm-up of whole queries and the order of batches, `7bf4f6d1` had a p95 of 4.0 s and a total of 11.9 s on seed 31
([the runs](../docs/benchmarks.md#cold-day)). The parts were not timed separately there. The total is within 8% of the 11.0 s that its requests take, at 0.98 MB each.
A total of 7.3 s allows 8,760 requests and 11.7 GB. Residuals that are read whole are the largest known waste of bytes, about a fifth in the [codec's model](dense-codec.md).
