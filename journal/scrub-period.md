# Scrub by period

The scrub now reads through the [disk queue](disk-queue.md#shares), which limits it to a fifth of a busy disk.

## Problem

The scrub ran at 8 MiB/s, which is 43 days for 30 TB, and under queries it verified one byte for every 32 that they read
([storage bandwidth](storage-bandwidth.md)). On a hard disk that queries keep seeking, that was 0.36 to 0.59 MB/s: years for a pass. A bad sector that nobody
has found is what turns one failed disk into a loss, and nothing showed how old the last verification was.

## Options

| Option | Verdict |
|---|---|
| Raise the fixed rate to 25 MB/s | Not built. It is too fast for a small archive, too slow for a larger disk, and still yields without limit |
| Never yield | Not built. At 8 MiB/s that had cost a short query a third of its speed, on disks that need no such rate |
| **Keep the yielding pause, and add a deadline per tile** | Chosen. A tile gets its share, by bytes, of three quarters of the period, and the next starts at the earlier of the two times. An idle disk is never slower than before, and a small archive behaves as before |

A deadline alone does not get the bytes. One read of 256 KiB at a time waits behind every queued request of the queries. So a verification
asks the kernel for 8 MiB ahead, and up to four tiles are verified at once when their deadlines pass. The parts were not measured separately on a disk;
`ScrubPeriodTest` has a slow disk that needs the concurrency.

## The age of the oldest unverified data

- The start of the last complete pass is the simplest bound, but reaches twice the length of a pass, so no alert at the period could use it.
- A time per tile is exact, and would be one more write for each of millions of files.
- **A time per directory**, 256 in one page of the progress file, overstates the age by one directory's share of a pass. Chosen.

The old pass listed 16,384 tiles at a time, which can be a whole disk. A tile that arrived just after that listing would have waited for
nearly two passes, so each directory is now listed when the pass reaches it.

The times are wall-clock times, because a node's downtime must count. A node that has no record starts at 0, so after an upgrade the age is
too low until the first pass ends.

## Measured

Two storage nodes, each on an emulated hard disk (150 requests and 200 MB a second, 128 MiB of page cache) with 101 tiles, 1.77 GB. A period of 71 s
stands for 30 TB in 14 days. Eight clients repeat regional queries of one variable without the cache. Each row is 30 s on a busy machine; the versions
ran one after the other, not alternately.

| Version | Load | Scrub, MB/s | Disk requests a second | Queries finished |
|---|---|---|---|---|
| 4cb9b28 | Idle | 6.5 | 27 | |
| 4cb9b28 | Queries, three runs | 0.59, 0.59, 0.59 | 150 | 55, 58, 54 |
| New, default period | Idle | 7.6 | 16 | |
| New, period of 71 s | Idle | 32.7 | 61 | |
| New, period of 71 s | Queries, three runs | 33.3, 32.8, 32.7 | 150 | 31, 29, 29 |

The guess was that 33 MB/s would cost 33 requests of 1 MiB, a fifth of the disk. The device took them in halves, and the emulation counts each as a
seek, so a full disk's scrub halves queries that are limited by seeks. A real disk should serve the adjacent half sooner; that was not measured.
