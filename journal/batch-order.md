# The order of a batch, and recall from nodes that wait for disks

## Problem

With 12 queries always in flight, the mean wait is 12 times the total over the count. On the cold day the p95 was 2.1 times that mean.

## What a trace showed

Each job of seed 1's first 60 queries was logged with its times.

| Finding | Cause |
|---|---|
| A query's median task ended 2 to 4 s before its last, which was nearly always on one of three nodes | A node has 24 MB of reads in flight, and they take 0.6 s, so it reads at most 40 MB/s. The mean node needs 17. Nothing was recalled while storage was slow |
| One query's deadlines ranged over 3.8 s between nodes, and the largest queries were deferred by up to 6 s | The sizes of the user's other queries on the node were added to its own |
| Small queries overtook | Each then let a larger one in, so the 12 slots filled with large queries |

## Models

One server with the day's sizes, 240 queries, and 10 s for each 60; means of 30 draws:

| Order | p50, s | p95, s | Longest, s | Fastest fifth, s |
|---|---|---|---|---|
| Small queries first, as before | 1.86 | 4.28 | 5.57 | 0.32 |
| Arrival | 1.82 | 3.43 | 4.29 | 1.19 |
| Arrival plus the query's own time | 1.74 | 3.73 | 5.27 | 1.06 |
| Arrival less its own time | 1.84 | 3.36 | 4.10 | 1.25 |
| Shortest first | 0.36 | 8.99 | 32.4 | 0.32 |

A second model counted the bytes of each chunk and column that the first 60 queries need. They demand 20.5 GB. Joining all queries in flight perfectly leaves 15.1,
caches alone 17.4, and both 13.9. Caching residuals too gives 13.4 there, and up to 0.4 GB more in two of the three other quarters of the day. So sharing
has at most a seventh left to gain over the 15.8 GB that were requested, and residuals are still not cached.

## Measurements

Seed 1, 120 queries, 32 idle cores, on top of 291bd8e4. Two runs each, with equal digests. The p95 is given for the first and the second 60 queries.

| Variant | p95 of the first, s | Of the second | Longest | p50 | Total | Disk requests |
|---|---|---|---|---|---|---|
| Before | 7.9, 8.4 | 4.7, 5.1 | 9.8, 10.2 | 2.4, 2.3 | 29.4, 29.4 | 33,200, 33,800 |
| A query's own size, and recall from a backlog of 2 | 8.0, 7.2 | 4.7, 4.7 | 10.0, 9.3 | 2.7, 2.7 | 30.2, 30.3 | 34,900, 35,300 |
| Its own size, and no lead for small queries | 8.0, 7.7 | 3.6, 4.0 | 8.7, 9.1 | 2.6, 2.7 | 30.7, 30.6 | 34,500, 34,900 |
| **That, and recall** | 6.9, 7.4 | 3.8, 3.8 | 8.6, 8.1 | 2.7, 2.7 | 30.5, 30.7 | 35,500, 35,700 |
| That, with reads at the node's earliest deadline, 2 slots, and joins without a common variable | 7.1, 7.2 | 4.0, 3.7 | 8.0, 8.6 | 2.7, 2.7 | 32.0, 31.1 | 36,200, 36,100 |
| With recall and that deadline, and no deferral by size at all | 6.5, 7.1 | 4.0, 4.2 | 8.3, 8.1 | 2.8, 2.9 | 31.1, 31.9 | 36,000, 36,800 |

The chosen row gains 12 to 22% in p95 and 17% in the longest wait. It costs 4% in total and 15% in the median, and the fastest fifth waits 1.4 to 2.2 s instead of 1.
Recall moves tasks away from their caches, which lose a quarter of their hits.

The committed form is milder, and was not timed by itself. It recalls from a backlog of 3, and removes the lead only for a query that meets three of its user's
own, so that another user's small query, or one beside a single long query, still overtakes.

## Wrong guesses

- Joining tasks without a common variable was expected to share residuals. In single runs on a busy machine the shared bytes went from 1.0 to 1.1 GB: two whole units rarely fit in the pool.
- The order of arrival alone did nothing in the first runs, because the compiler took the cores for the day's first 4 s.
- No order moves the total. It is the disk requests over 1,200 a second, to within 6%.

## The cost model

The first queries of a day are planned before any disk is measured, and the fit took their waits for a slowdown of all work: a query of 12 s was predicted to take 270.
Such plans now teach nothing, and the wait in disk queues is a term that is added, not multiplied. In the runs above, which have that change, the median error was still a factor of
1.6 to 2.0, and the worst 28 to 94. The model predicts a loaded cluster badly.
