# Moving reads between replicas

## Problem

On 243 machines with whole hard disks, [the day](tails-at-full-size.md) took 82 s and its disk requests needed 62. A temporary build logged every request and disk read of the 40 storage nodes.

The queries move in convoys. A wave of requests arrives within 200 ms, and the longest queue is then up to twice the median. Most disks run empty, and the queries wait another second or two for the last ones.
A disk was idle for 18% of the time, and for 13% while other disks had a queue. Readers had bound each request to a replica by a mean backlog that was seconds old.

The limit of any balancing is therefore 13% of the total.

## Options

| Option | Verdict |
|---|---|
| Send fewer requests ahead | Rejected by argument: the requests must wait together to [share reads](read-window.md) |
| Send each request to both replicas, and cancel one | Rejected by argument: it doubles the messages of storage nodes that are short of CPU time |
| The reader cancels an old request, and sends it elsewhere | Rejected by argument: it cannot know whether the read has started, and a disk has about 100 ms of reads under way |
| The driver assigns replicas | Rejected by argument: it knows neither the caches nor the other queries |
| **A disk that is ahead says so, and the other returns what it has not started** | Chosen |

A job that has waited 150 ms leaves a call at the other replica, which answers when it has passed the job's deadline. It answers one call per 10 ms, so that it does not take everything at once.
The reader then asks the first disk to return the file's due requests. That also returns other readers' requests for the same bytes, so they still share a read.

## The link hid the queue

The first version moved 3% of the requests, and the cold day took 83 s. The trace showed loaded bytes that waited up to a second for the link: a third of the storage machines are
limited by their one core, at about 100 MB/s. A request waited for the link before it reached the disk queue, where it could neither share a read nor move. Readers also took such a node for
one without a disk, and left the stripes that make their requests meet.

So a miss now joins a busy disk's queue at once, and a node counts as limited by its link only while its disk has no backlog.

## Measurements on 243 machines

Seed 31, single runs in this order. Within a block, the processes stayed and the caches kept their contents, without kept states.

| Disks of 150 requests a second | Total, s | p95 | Disk requests, thousands | CPU seconds per storage machine |
|---|---|---|---|---|
| Before, cold | 82.0 | 7.7 | 364 | 47 |
| Moves, cold | 83.4 | 7.7 | 372 | 49 |
| Warm, without moves | 77.0 | 7.6 | 351 | 43 |
| With moves | 71.1 | 6.4 | 342 | 43 |
| And stripes that ignore the backlog | 69.5 | 6.4 | 339 | 42 |
| | | | | |
| Moves and the early queue, cold | 84.0 | 8.6 | 350 | 50 |
| Warm | 71.1 | 7.1 | 321 | 42 |
| The early queue alone | 72.1 | 6.8 | 317 | 40 |
| Both, with a base backlog of 3 s instead of 0.2, and moves from a wait of 40 ms instead of 100 | 69.4 | 6.6 | 311 | 42 |
| Both, with 40 ms, runs within 500 ms of a deadline instead of 100, and no limit on the taker's link | 68.7 | 6.0 | 315 | 42 |
| Both, with 40 ms, 500 ms, a base backlog of 1 s and stripes of 64 units instead of 24 | 69.3 | 7.0 | 309 | 41 |
| **Nothing, as the last run** | **67.5** | **5.9** | 329 | 39 |

The counts are of 39 disks. **The last row refutes the gain that the others seem to show:** each repetition of the day was faster, presumably as the caches and the compilers converged. On these machines the
change saves about 5% of the disk requests, costs about 7% of the storage nodes' CPU time, and shortens nothing, because that CPU time is as scarce as the disks.

| Disks of 75 requests a second, which are the only limit; 120 queries without caches, one run each | Total, s | p50 | p95 |
|---|---|---|---|
| Nothing | 66.9 | 6.3 | 11.4 |
| **Moves, the early queue, 40 ms, 500 ms and a base backlog of 1 s** | 62.2 | 5.6 | 10.0 |

That set was kept, since a real storage host has more than one core and no tunnel. Its parts were not measured apart there.

## On one machine

The [cold and capped days](../docs/benchmarks.md#cold-day), 60 queries of seed 31, alternating on an idle machine of 32 cores. All 12 days had the digest of 0.6.0. `b8cbd571` also has the work on
slow nodes, bursts and ingest, which should not affect a healthy day of 12 queries; that was not measured apart.

| | Total, s | p50 | p95 | Disk requests | Storage nodes' CPU, s |
|---|---|---|---|---|---|
| Cold, `a9c5cd9b` | 11.2, 11.0, 11.2 | 1.96, 2.02, 2.07 | 3.58, 3.33, 3.25 | 12,351, 11,924, 12,031 | 35, 33, 33 |
| Cold, `b8cbd571` | 10.3, 10.4, 10.3 | 1.89, 1.86, 1.87 | 3.12, 3.61, 3.04 | 11,624, 11,763, 11,715 | 38, 39, 36 |
| Capped, `a9c5cd9b` | 21.9, 21.9, 21.8 | 3.87, 3.98, 3.59 | 7.96, 7.24, 8.22 | 15,498, 14,911, 14,918 | 42, 40, 37 |
| Capped, `b8cbd571` | 22.7, 22.9, 22.8 | 3.67, 3.94, 3.79 | 8.78, 8.49, 8.43 | 13,426, 13,864, 13,823 | 50, 48, 48 |

**The cold day is 8% shorter.** Its p95 is within the runs' spread. **The capped day was 4% longer, and its p95 7%.** Its fast disks had a backlog behind the full links, so readers chose replicas for the disks,
and shared 0.1 to 0.3 GB instead of 0.4 to 0.6. The early queue and the new rule for links therefore apply only to a disk that takes 3 ms or more per read. These figures are from before that limit.
With it (`fcf4d70c`), two alternating runs completed, and [a coordinator stopped](bugs/bug-K1000-two-writers-of-the-term.md) in a third. The capped day took 22.5 and 22.6 s against 22.0 to 22.2, and the cold day 10.5 and 11.1 against 11.1 to 11.6.

## What stands in the way

- At the end of a wave, the waiting requests are mostly for files whose two replicas are both on slow machines. Moves come too late for those.
- A third of the requested bytes (96 of 288 GB) are coordinate residuals, of which about a fifth are sent. They are never cached.
- 11% of the requested bytes were pending for another query too, and 4% were sent twice to one node. More sharing has little to gain at 12 in flight.
- A fifth of the disk reads have 512 KiB or less.
