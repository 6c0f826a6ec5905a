# Where the time goes on 243 machines

## Questions

One machine cannot answer these, because its nodes share cores, one page cache and one power supply.

| Question | Smallest cluster that answers it |
|---|---|
| Does compaction survive a real power loss, which drops unsynced writes? The fault tests only kill processes | 3 coordinators, 4 storage and 4 compute machines, and a client |
| Does the cold day scale from 51 to 243 machines with their own cores and disks, and where does its time go there? | 3 + 8 + 40, and 3 + 40 + 200 |
| Do 1,000 nodes ingest from hundreds of clients, compact, and finish a day exactly while a rack fails? They need about 100 GB of memory | 20 machines with 50 nodes each |

## Set-up

[docs/scaling.md](../docs/scaling.md#separate-machines) has the machines and the commands. Each size ran once, at `fd3cb5ef` with the prefetch of comparisons
[below](#the-duplicate-check-took-a-round-trip-per-column-chunk). The archive has 5.4 billion readings, 7,155 files and 58 GB on 243 machines, and a fifth of that on 51.

A disk is half of a hard disk, so that the one-core machine's link is not the limit. It was set to 75 requests and 100 MB a second, and a plain reader got 70 requests at every
size. That is 92 MB/s in the largest requests, and 3.67 GB/s for 40 disks. Reads and writes are capped apart, which favours ingest and compaction.

## The table, for 3 + 40 + 200 machines

| | Ingest, 200 commands | Compaction | The day |
|---|---|---|---|
| **Time** | **364 s** | **286 s** | **135 s** |
| Limit: the bytes that are needed, at 3.67 GB/s | 32 s (116 GB written) | 46 s (58 GB read, and 111 GB read back) | 57 s (209 GB sent) |
| Limit: the requests that were made, on the mean disk; the busiest | 157 s; 272 s | 128 s; 141 s | 127 s; 131 s |
| Limit: the CPU time that the compute machines used | 115 s | 34 s | 29 s |
| Compute machines finished: half, 90%, all | 186, 313, 364 s | 283, 286, 286 s | 133, 133, 135 s |
| Storage machines finished: half, 90%, all | 328, 336, 339 s | 277, 282, 284 s | 133, 133, 134 s |
| One request: median, slowest 1%, slowest | A tile: 23, 148, 287 s | A dataset: 62 s; the slowest 108 s | A query: 6.1, 14.3, 16.2 s |
| Compute machines: computing, sending, taken by the host, waiting | 23, 12, 5, 60% | 4, 8, 6, 83% | 8, 13, 8, 72% |
| Storage machines: the same | 4, 18, 8, 69% | 3, 15, 6, 76% | 6, 24, 10, 60% |
| Storage disks in use | 46% | 45% | 95% |
| They waited for | Comparisons, which read a few disks | One dataset at a time, and its stages in turn | The disks |
| The leader: cores, calls a second | 0.38, 723 | 0.26, 642 | 0.41, 772 |

Each machine sampled its counters once a second. Shares cover the time until 90% of that role had finished. "Computing" is user time, and "sending" is kernel time plus the tunnel's process;
an idle machine spends about 7% on those two. A disk's use is its requests over its cap, since the kernel's busy time omits the throttle. It includes the scrub, which reads
8 MB/s of an idle disk. An ingesting machine has finished when its last command has, and any other once it has moved 99% of its bytes. A tile's time counts from its command's start.

## Why the last were last

**Ingest: waiting for others.** The last three machines had 9 to 36% more readings than the median one, and used their cores for a third of the time. The command for `tracks` took 96 s at the median and up to
267 s, against 15 to 33 s for the other datasets. Its files overlap in time and on the ground, so the [duplicate check](duplicate-readings.md) compares each with up to 32 others, and reads both tiles' coordinates whole for each
pair. The storage nodes sent **168 GB for 58 GB of ingest**, against 3.2 GB for 12 GB on 51 machines. That follows the data's density, not the number of machines. The
longest tracks are in most pairs, so their disks had twice the median's requests.

**Compaction: waiting for others.** There is no tail of machines, but each dataset has its own. The datasets ran in turn. Within one, all tasks read at once, then all write, and the
last few end alone: the disks were near their cap for about half of the time. A task has 512 MiB, so a dataset has 15 to 40 tasks, and most compute machines never got one. The inputs of `events` are global, so every
task reads a sliver of each: the disks read five times what they sent.

**The day: no tail.** All disks ended within 1 s, and the busiest had 4% more requests than the mean. The slowest queries had the most work: full scans of `events`, with 3 to 8 GB each. Tasks spent 92,900 s waiting for reads,
1,560 s scanning and 1,070 s merging; a request waited 0.77 s in a disk's queue. Planning, admission and download took 3% of the queries' waits.

## What stands in the way

| Phase | Against the first limit | Obstacle | Next step |
|---|---|---|---|
| Day | 2.4 times | The disks read 346 GB to send 209 GB, at 0.98 MB a request | Fewer requests and bytes in the [layout and the reader](full-reads.md). Nothing in the coordination needs to change |
| Ingest | 11 times; 3.2 times its CPU time | Whole tiles are read for each pair | Partners have equal times, so only the chunks within the other tile's period can have any. The shares would have to be scaled, which was not built |
| Compaction | 6.2 times | Stages in step, and slivers of global inputs | Overlap batches and datasets |

## From 51 to 243 machines

| | 3 + 8 + 40 | 3 + 40 + 200 | Of linear |
|---|---|---|---|
| The day, s; p95 wait | 135.4; 12.1 | 135.3; 12.4 | **100%** |
| Compaction, s | 192 | 286 | 67% |
| Ingest, s | 156 | 364 | 43% |
| The day's disk requests; GB sent | 74,300; 42.0 | 354,100; 209.2 | |
| GB merged | 1.3 | 5.0 | |
| Nodes of a query of 10 to 19, 50 and 250 million readings | 12, 26, 38 | 15, 37, 95 | |
| The leader in the day: calls a second, of which heartbeats; cores | 260, 119; 0.20 | 772, 586; 0.41 | |
| Most sockets of a coordinator, storage and compute node | 175, 99, 164 | 748, 168, 543 | |
| Failed queries, evictions, elections after the first | 0, 0, 0 | 0, 0, 0 | |

Wrong guess: merges would grow faster than the work, as they did with [846ce79](unreleased/thousand-machines.md). They grew 3.8 times for 5 times the data. The leader's calls other than heartbeats and
discovery did not grow at all.

On 243 machines a global count of each dataset equalled the acknowledged readings, and the first 12 queries had the same digests before and after compaction. Only that size ran those 12 before its day,
with `"cache": false`; they may have warmed its code and its cost model.

## The duplicate check took a round trip per column chunk

The first run between machines took 290 s to ingest 2.5 GB, with every machine 80% idle. Consecutive files of `events` share one second, so each was compared with its neighbours, by one request
for each column of each chunk. At 2 ms a round trip, the last 94 tiles took 82 s. On loopback that had never shown.

| Reader | Run | Disk bytes read per byte sent during ingest |
|---|---|---|
| One range per request | Uncapped disks, all in the page cache | |
| Up to 512 KiB per request | 51 machines | 6.5 |
| **An eighth of the uploads' memory: 2 MiB** | 243 machines | 1.7 |

With 512 KiB, a request has about 47 KB of each of 11 columns, and the disk's queue reads the gaps between them. The rows differ in their data too, and both include the scrub, so they do not isolate the gain.

## Power loss

3 coordinators, 4 storage and 4 compute machines lost power together, or all of one role did, and restarted a second later. Unsynced writes were dropped. `compaction_spare_bytes=0` and segments of 8 MiB gave 15 batches.

| While | Losses | Result |
|---|---|---|
| One command ingested 1,915 tiles, and after it | 5, and 1 | No tile failed, and each dataset had exactly the acknowledged readings |
| They were compacted, and just after it | 12, and 1 | The commands succeeded in 377 s. No tile was under-replicated or damaged |

The 240 queries then had the digest of a run without faults or compaction (`9fdbee6b997c`). No node logged a corrupt file. The losses were timed at random, and inputs are deleted within a second or two of a swap, so none is known to have hit
that window; the [simulation](../docs/testing.md#compaction) covers it. One compute machine was several times slower than the others, and was evicted from 2 queries in the run without faults, and 24 times in the last, on cold JVMs.

## 1,003 nodes

[docs/scaling.md](../docs/scaling.md#1000-nodes) has the set-up and the results, at `c9dacec0` with the limit on uploads. One machine had run 51 and 153 nodes of 32 MiB on 6 cores first. Its leader had 154 and 358 calls a
second during ingest, of which 116 and 317 were heartbeats. The larger run was stopped in its compaction: with the late optimizing compiler of crowded hosts, 30 MB had taken 111 s on the smaller.

| In the day | 51 machines | 243 machines | 1,003 nodes, with a 25th of that data |
|---|---|---|---|
| The leader's calls a second: all, heartbeats, discovery | 260, 119, 10 | 772, 586, 48 | 867, 564, 205 |
| Its cores | 0.20 | 0.41 | 0.61 |
| Its longest answer to `/metrics`, s | 0.05 | 0.09 | 0.61 |
| Most sockets of a coordinator; of another node | 175; 164 | 748; 543 | 2,470; 1,129 |
| GB merged; nodes of the median query | 1.3; 21 | 5.0; 79 | 0.5; 18 |

The first day evicted nodes as slow 679 times, and the second 60 times besides the 94 for the lost rack. The nodes had no warm-up, and 42 shared 8 cores, so a cold JVM is the likely cause. That was not changed.

### 34,560 uploads at once

360 commands each generated 100 tiles of 64 readings, with 96 in flight. The leader had 2 cores, of which the host took about a fifth during the days.

| Build, in order | Course | Tiles of 36,000 |
|---|---|---|
| [A limit of 1,024 running uploads](unreleased/upload-admission.md), and one check of the ticket for all that wait | Heartbeats timed out within seconds, and every command failed | About 1,500 in the first minute |
| Heartbeats without a visit of every node; no discovery while the leader is only slow | 230 tiles a second for 80 s, with about 900 uploads open, the leader at one core, and `/metrics` within 1 s. Then every command failed | 27,492 |
| Overdue uploads share one request for progress; a relay that places tiles stays active | Started as soon as the nodes were live, 15 s sooner than the row above. Overloaded from the start, with an election, and every command failed | 6,853 |
| The same cluster, 4 minutes later, under its second leader | 320 tiles a second until the end, at about one core, with `/metrics` within 0.5 s. No command failed | **36,000** |

Wrong guess: the uploads themselves were the load. In a profile of the first row, 57% of the leader's event loop listed all nodes for each heartbeat, to choose four for the sender to probe; placing and committing tiles took about 12%. That cost is
quadratic in the nodes, and its removal took the idle leader from 0.42 to 0.24 cores. A follower's `NOT_LEADER` also made a node believe that the leader was unknown, and ask every coordinator twice a second: 1,800 calls a second each.

The second row ended when the waiting uploads became overdue together. Each asked the leader for a new session to see whether the cluster advances: 1,807 requests a second, each of which lists all nodes.

The limit was not measured by itself, and the last two rows differ in both the leader's machine and its warmth. **The overload still sustains itself once it has begun.** When heartbeats take over 2.5 s, compute nodes report that they are unhealthy, so clients abandon their waiting uploads and send them again. The first relays of
a burst also get large shares, about 4,400 uploads in all. Heartbeats that bypass the event loop's queue, and dropping calls whose callers have timed out, were not built.
