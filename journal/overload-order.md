# The order in an overload

## Problem

On 243 machines with 120 of the day's 240 queries in flight, the half with the fewest readings waited 52 s at p95, against 6.3 s with 12 in flight. The client machine was half idle.
A [batch](batch-order.md) runs in order of arrival, so each query waits for the whole backlog. That gives the best p95 with 12 in flight, and had to stay.

## The limit

**The target, 1.5 times the p95 at 12 in flight, is below what the hardware allows.** The cheap half alone, submitted at once, has a p95 of 14.6 s on 243 machines, where the target is 9.5.
On one machine it has 15.6 s and takes 3,078 disk requests, a third of the whole burst's, for 13% of the readings: small queries are mostly seeks.

## Where a cheap query waited

The one-machine runs are `cold_day.py --http-user-count 1 --warmup-query-count 60 --in-flight-count 120 --cache-share 0.125 --compact` at scale 0.25 and seed 1, with 4 disks of 50 requests a second
and 6 compute nodes, on 6 cores of a machine with a load of 55 to 140. Each row is one run. All had one digest. Every job was logged with its times.

| Step, as a mean over all jobs in a period of 4 s | Seconds |
|---|---|
| A task slot | Up to 20 |
| The disks' queues | Up to 14 |
| The index pool and the index; the task pool; the worker | Up to 0.2; 2; 0.5 |

A query's merges took up to 17 s in all, since each is a chain of jobs behind queued scans. Planning took about 1 s on warm nodes, and the download 0.1 s. With nodes of 1 GiB, the wait for memory reached 19 s.

## Options

| Nodes of 2 GiB, which hold all queries; each row adds to the one above | Cheap p95, s | Total, s | Disk requests |
|---|---|---|---|
| Before | 27.6 | 45.8 | 9,018 |
| An offset of 32 s per doubling of the bytes that a query scans, phased in from 16 to 32 queries on a node | 32.8 | 49.2 | 9,661 |
| No task joins the job of a much smaller query; the offset is 0 at half the size | 31.4 | 48.0 | 9,444 |
| Two states instead of the phasing, and pending reads are sent again at the change | 28.5 | 48.7 | 9,590 |
| **The size is the readings, not their bytes**; two runs | 24.6, 23.0 | 46.9, 49.5 | 9,149, 9,499 |
| That, from 120 users | 21.8 | 47.6 | 9,378 |

| Wrong guess | What the trace showed |
|---|---|
| The existing size would rank the queries | It counts the readings in the slices, which were a sixth of those scanned for some. Its logarithm correlates with that of the bytes at 0.80, and the tasks' estimate at 0.96 |
| 8 s per doubling would be enough | The waits are longer than that, so ageing undid the order: 38.5 s with nodes of 1 GiB |
| Joining a job is free | A third of the bytes were large queries' own columns, read with a small query's deadline |
| The first queries of a burst do not matter | They had sent their reads before the load showed. Large ones then led, and small ones waited 30 s |

Ranking by bytes is right for the mean wait, but the target counts readings, and some queries with few readings read more bytes than the median. Only readings of over three times the typical cost now count more.

## Memory

Deferred queries keep their reservations for longer. On 243 machines the waits for memory rose from 391 to 974 s in all.

| Nodes of 1 GiB, which do not hold all queries | Cheap p95, s | Total, s | Disk requests | Queries in several passes |
|---|---|---|---|---|
| Before | 33.2 | 51.7 | 10,031 | 31 |
| **The offset** | 28.0 | 66.2 | 12,965 | 81 |
| And a third of the memory is kept from a query beside 16 of less predicted CPU time | 35.8 | 61.7 | 12,092 | 0 |
| The same, by the offset's size, and with up to a fifth fewer nodes: `e7d7d1a5` | 22.1 | 62.2 | 12,229 | |

**Where memory is short, the burst takes 28% longer than before.** More queries run in passes, and jobs shared 3.1 GB instead of 4.8.

On 243 machines `e7d7d1a5` first saturated the leader, and was reverted. The cause was [the passes over a long queue](bugs/bug-K960-queue-saturates-leader.md), and with that fixed the rule is back.
A second reader (a model) found that one user's 16 small queries could hold back another's large one for 120 s, so each other user now counts once.

## On other data

The offset without the rule for memory, at scale 0.5 and seed 2, with 8 disks of 100 requests a second and 24 nodes of 1 GiB, on 32 cores. The runs alternated, and had one digest.

| | Cheap p95, s | Cheap p50 | Total | p95 of all | Time that the virtual CPUs waited for the host, s |
|---|---|---|---|---|---|
| Before | 25.0, 17.4, 14.3 | 10.8, 9.4, 8.2 | 33.8, 24.8, 22.9 | 26.7, 18.8, 16.3 | 680, 252, 0 |
| The offset | None, 8.9, 9.2 | None, 2.0, 1.8 | None, 24.4, 23.9 | None, 21.1, 20.8 | 302, 8, 0 |

The offset's first run was cut off at 110 s without output, after 1,976 s of CPU time; the run before it took 100 s. The busy host is the likely cause, but that is unproven.

| 243 machines, scale 5, seed 31; single runs, with other changes between them | Cheap p50, s | Cheap p95 | Total | With 12 in flight: p95; total |
|---|---|---|---|---|
| Before | 27 | 52 | 72.9 | 7.7; 82 |
| The offset | 12.1 | 34.3 | 77.6 | 7.9; 83.9 |
| And the rule for memory, with the saturated leader | 27 | 62 | 102 | |
| The offset and [moving reads](moving-reads.md) | 10.7 | 32.8 | 73.6 | |
| And the rule for memory, with the leader fixed | 9.8 | 19.5 | 80.4 | |
| And an overload from 14 queries on a node until 7, as a trial | 5.9 | 14.1 | 68.7 | |
| The cheap half alone | 10.0 | 14.6 | 18.4 | |

The trial showed that nodes with few queries must follow the others, since they share the disks. Its limits would also change the order at moderate loads.
Instead the leader's heartbeat response has the number of running queries, and the limits stay 24 and 16. [Other data](tails-at-full-size.md) has the result.

Beside another user's 50 long queries from disks, a short one takes 0.32 to 0.81 s, and 0.18 s alone, at `e7d7d1a5`.

## What stands in the way

- The limit above. Only fewer disk requests for small queries lower it.
- On one machine, the queries that rank with the cheap half have 17 to 21% of the bytes instead of 14%, and the disks give a tenth of their time to old requests. That explains most of 23 s against 15.6.
- A query is ranked by its whole size, not by what remains of it.
