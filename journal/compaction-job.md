# The compaction job

Tiles are to become [segments](segment-format.md) in at most twice the time of their ingest, with little spare space, on compute nodes of
256 MiB, and without ever costing a reading. [docs/compaction.md](../docs/compaction.md) describes the result.

All figures are single runs with 4 emulated hard disks and 6 compute nodes of 256 MiB, on a machine whose 32 cores had a load of 50 to 150 from
other work. The same ingest took 15.3 s once and 29.7 s another time, so trust the requests, bytes and core-seconds more than the seconds. The
read-back is included in the disk figures; the page cache serves part of it.

## A task builds several segments

The design had one task for each segment. A file of points that spans the globe has a little of every segment, and a disk reads across gaps of up
to 1 MiB, so each task reads much of each such file. A task now takes a subtree of the plan, spools its chunks, and builds its segments from the spool.

| Input | Tasks | Disk requests | GB from disks | Nodes' core-seconds | Seconds |
|---|---|---|---|---|---|
| 32 files of `events`, 1.12 GB | One per segment (17) | 5,618 | 3.33 | 32 | 12.4 |
| | At most a quarter of the batch each | 3,077 | 2.17 | 25 | 10.7 |
| 192 files of `events`, 0.98 GB | One per segment (15) | 5,505 | 3.47 | 35 | 11.4 |
| | At most a quarter of the batch each | 4,107 | 2.45 | 28 | 9.5 |

The guess was that 15 tasks would read the input up to 15 times. They read far less, probably because concurrent tasks prefer the same replica, whose
queue coalesces their reads and whose page cache holds a quarter of so small an input. Neither would help a batch of 100 GB, which has not been
measured. The first version had tasks of 256 MiB whatever the batch, so a batch of 240 MB ran on one node; hence the quarter.

The spool also makes the writer and the verifier synchronous, and lets a task drop each parsed index after its fetch. It borrows memory for one phase or
one segment at a time, and never waits while it holds some. The first sketch borrowed for the indexes and then, nested, for the writer: two segments on
a small node could have waited for each other until their timeout.

## The size of a batch

The design allowed 10% of the stored bytes. That is ample in an archive, and poor in a young cluster:

| 60 tiles of `swath`, 1.06 GB, alone in the cluster | Batches | Segments | Nodes' core-seconds | Seconds (load) | Ingest, s |
|---|---|---|---|---|---|
| 10% of the stored bytes | 11 | 22, each with half of the area for an eleventh of the time | 31 | 25.0 (146) | 30.2 |
| Or 10% of the free space | 1 | 16 | 24 | 9.9 (47) | 13.8 |

With the strict rule, a small box over all times meets 11 segments however they are cut. So a batch may also take a tenth of the free space, and
`compaction_spare_bytes=0` restores the strict rule. The target is that compaction *needs* little space: on disks that are 90% full it runs in batches of about 5%.
Below 4% of free space it waits, since tiny segments would stay tiny. For the same reason, a limit that failures have halved applies to 8 batches at a time, and a full
spool disk never takes it below one segment. Without that floor, a long outage of the compute nodes' disks would have left a segment for each tile.

The limit of 400,000 chunks comes from the swap, which must fit one command of 6 MiB. For granules of 170 chunks that is about 2,350 tiles, or 8 days of one MODIS
instrument, and not the 32 days of the model. Longer periods at that size need a swap in several commands.

## Cuts

| Option | Verdict |
|---|---|
| Fixed time slabs, each cut along a Hilbert curve | Not built. It needs a slab length for each dataset, and cuts a dense site or chunks as wide as the globe in space, where that separates nothing |
| **A k-d tree; each cut minimizes the sum of (width + q)(height + q)(duration + t) over both halves** | That sum is proportional to the expected number of halves that a uniformly placed query of q degrees and t seconds meets. It uses the chunks' bounds and not their centres, so both bad cases are cut in time |

The defaults of 64 MiB, 20 degrees and 8 days are estimates, not measurements: a segment of ten columns then has runs of 6 MB. They are cluster keys so that a day of
queries can choose them.

## Late tiles and purged members

Rewriting a whole period for each late tile has unbounded write amplification, and never merging leaves a segment for each. Late tiles absorb the earlier compactions
of their period that are at most twice their size. With 900 tiles that arrive one by one, `BatchChooserTest` asserts at most log2(900) writes of each byte, and
1 + log2(n) files at any time. A ratio of 1 was rejected on paper: batches of nearly equal sizes would fail to merge half of the time.

A segment with purged members is rewritten once it is a day old, which bounds both the delay and the rewrites. Ages come from the leader's samples of the catalog's
version, and so need no field in the catalog. A new leader takes everything before its term as old; the opposite rule would let frequent elections postpone a deletion forever.

## Supervision

- **No stored job.** The client repeats its request with the first reply's version, and a new leader finds what is left in the catalog.
- **Start and poll, with a lease,** in place of one long call. The polls give progress, detect a silent node, and stop by themselves when the leader changes.
- **New blob ids for each attempt.** The leader can then delete an attempt's files at once, since no command will name them. After a swap with an unknown outcome it deletes nothing.
- **The leader holds the collection watermark** at the oldest running batch. Otherwise a batch that outlasts `upload_timeout_seconds` would be fenced every time.
- **The read-back runs on the storage node,** whose CRC32C of the whole file must be that of the bytes that the compute node decoded. Decoding each copy over the network would
  add a transfer and a decoding for each replica. Either way, the storage node's page cache can serve the read, so a disk that has lost an fsynced write is left to the scrub.

One bug was found by a test before it ran anywhere: the check of the copies before the swap ignored incarnations. The catalog fenced the swap, as it should, but a restart
of one storage node then cost the whole batch instead of its own tasks.

[Compaction by default](compaction-by-default.md) has the later changes to the release and to the share of memory.
