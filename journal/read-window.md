# The read window: sharing reads in the disks' queues

## Problem

The cold day's total was its disk requests over 1,200 a second, and its p95 was 11.9 times as fast as that of 4cb9b28, against a target of 15.
The first 60 queries of seed 1 took 18,500 requests. Their selected bytes would fill 13,800.

The guess, [written down](full-reads.md) as the next step, was a layout that reads fewer coordinate residuals. **It was wrong: no layout gained over 3%, and
sharing gained 20%.**

## Models

Both are NumPy scripts that are not kept. They have the bounds and column lengths of all 84,000 chunks of seed 1, and each query's columns from `ScanPlan`.

The first serves 60 queries in order, with a cache of 1.2 GB. Figures are disk reads, as means over the day's four quarters.

| Option | Reads |
|---|---|
| No sharing, and no cache | 17,800 |
| The cache alone; with the day's frequencies known in advance | 15,600; 14,900 |
| A cache that predicts from the frequencies of the column and of the section; that also keeps residuals | 15,300; 15,300 |
| A node joins the tasks of 12 queries on a segment, with the cache | 12,300 |
| **A read serves whatever the next 3, 7 or 11 queries need of its 1.25 MiB** | 13,800; 12,300; 11,300 |
| That for 9 queries; serving them only the bytes that the first needs | 11,800; 13,000 |

| Layout, on top of 11,800 | Reads |
|---|---|
| A coarse column for tracks of scaled integers | 11,670 |
| That, with `lat` and `lon` in runs of their own; with the small columns interleaved; with columns by size | 11,690; 11,720; 11,670 |
| That, with segments of 128 and 256 MiB | 11,320; 11,200 |
| That, ordered by periods of 4 and 16 days instead of 1 | 12,200; 13,100 |

Residuals by bucket across a dataset were rejected by arithmetic. A query needs 5% of the buckets, evenly spread, so seeking to them pays from 65 KB a bucket, and
the events have 27 KB. Splitting residuals into more and less significant bits leaves some undecided readings in every read, except for float64, where it could save 3%.

The second model has a queue for each of 8 disks, two replicas, and 12 clients that take 0.2 s before a query and 0.3 s after it. Without sharing it gave 18,700 and
17,800 reads for two quarters where the engine took 18,600 and 17,100, and a p95 of 7.5 and 4.6 s for the engine's 6.4 and 4.7. Means over 16 random draws of 60 queries:

| Policy | Reads | Total, s | p50 | p95 | Longest |
|---|---|---|---|---|---|
| No sharing | 15,900 | 15.0 | 2.7 | 4.9 | 5.4 |
| Sharing, in order of arrival | 12,700 | 12.0 | 2.2 | 3.5 | 3.9 |
| **A query yields for its own reading time**, about as the engine's do | 12,300 | 11.6 | 2.0 | 3.6 | 4.5 |
| For five times that | 11,200 | 10.6 | 1.3 | 4.5 | 7.1 |
| Reads that several queries wait for go first; go last | 13,000; 12,800 | 12.3; 12.2 | 2.3; 2.2 | 3.6; 3.6 | 3.9; 4.0 |
| In order of arrival, with one fixed replica for each file | 12,700 | 13.7 | 2.5 | 4.0 | 4.4 |
| In order of arrival, choosing replicas with knowledge of every queue | 12,300 | 11.2 | 2.1 | 3.3 | 3.6 |

## Where to join

| Option | Verdict |
|---|---|
| On the compute node, as [shared scans](shared-scans.md) do | It needs all queries' tasks of a segment on one node, with the same cuts. Nodes would be 60% busy on average, so the popular regions' nodes would be the limit. It remains for long queries and slow links |
| Hints that a disk serves only if they are free | Every waiting task would be planned twice, and a hint needs several responses |
| **All requests wait in the disks' queues** | Chosen. Placement, stealing, task cuts and bucket filters do not matter. But the 12 queries have about 2.5 GB outstanding, and the task pools held 1 |

| Memory for that | Verdict |
|---|---|
| A larger task pool | Takes from the accumulators for good, and so refuses or slows large queries |
| Spill files | Would use the local disk beyond the cache's limit |
| **The heap that accumulators do not use at the moment** | Chosen. It is resident anyway. Bytes arrive mostly just before their scan, so a node held at most 50 of the 120 MiB that it could, and nothing was dropped |

The buffer gives memory back within the call that needs it, on any thread, so admission does not know of it. The price is two copies, 3% of the compute nodes' time.

## Requests that one read serves whole

A range that straddles two reads would stay in the queue, and cost the read that sharing had saved. So all nodes cut a file at the same entries. In the first model,
units of 1, 1/2, 1/4 and 1/16 of a read gave 11,720, 11,590, 11,620 and 11,650 reads, for 17,000 to 207,000 requests. Not moving a short read toward the other queries' bytes cost 5%.

A later request used to join if it was within 1 MiB. That served a late query's whole run early, before the queries arrived that it could have shared with.

## Measurements

Seed 1, single runs with equal digests, on a machine that other work loaded to 2 or 3 times its cores; the day had a high CPU share. Waits vary by about 10% between such runs.

| Change, in order | Queries 0 to 59: requests, total, p95 | Queries 120 to 179 |
|---|---|---|
| 0.6.0 | 18,555; 16.6 s; 6.4 s | 17,149; 15.4 s; 4.7 s |
| A task pool of 200 MiB and 40 slots, as a trial; replicas by weighted hashing | 17,199; 15.3; 5.4 | |
| Units, and only free requests join | 17,949; 17.8; 7.7, with too little CPU | |
| Tasks do not wait for another job's reads | 17,301; 16.5; 6.0 | |
| No batches of tasks in a job | 16,950; 15.2; 5.3 | 15,464; 13.9; 3.4 |
| The prefetch buffer instead of the trial's pool | | 15,249 and 15,172; 14.1 and 13.8; 3.8 and 3.5 |
| Stripes of 8 units, by the disks' mean backlog | | 15,229; 14.7; 3.9 |
| **Stripes of 24 units** | | 14,781; 14.3; 3.5 |

Nodes hear from a disk at different times, and its backlog can triple within 100 ms. They then sent adjacent units to different replicas, and each disk made a short read.

## On an idle machine

32 AMD EPYC cores, alternating runs, all with the expected digests. Each block is one machine.

| Seed 31, 60 queries | Total, s | p50 | p95 | Disk requests | Compute nodes' core-seconds |
|---|---|---|---|---|---|
| 0.6.0 | 12.2, 12.0, 12.1 | 2.5, 2.2, 2.2 | 3.74, 4.21, 4.09 | 13,420 | 186 |
| `5ae6a8b4`: the read window, before the stripes by mean backlog | 11.3, 11.1, 11.1 | 1.9, 2.1, 2.2 | 3.21, 3.30, 3.16 | 12,310 | 196 |
| | | | | | |
| 4cb9b28 | 87.3, 88.6, 88.8 | 8.7, 10.1, 9.7 | 40.1, 43.2, 41.7 | 105,100 | 383 |
| `c8cf613a`: those stripes, and a [shorter warm-up](query-warm-up.md#when-the-timeout-cuts-the-warm-up-short) | 10.9, 12.4, 10.7 | 2.0, 2.2, 1.9 | 3.38, 4.53, 3.20 | 11,918, 12,547, 12,006 | 161, 226, 150 |

**The read window gains 22% in p95 and 8% in total, and the target is still missed: 12.3 times.** The ratio moves with 4cb9b28's own p95, which was 43.9 to 63.4 s
[on another day](full-reads.md#the-whole-design-against-4cb9b28), beside 3.75 to 4.05 s. In the slow run a node had 6% of its kernels' warm-up, and five of the six longest waits were among the first 12 queries.
`88d9b899` gives the kernels precedence again; it was not timed against 4cb9b28.

| Seed 2, 120 queries | Total, s | p95 | Disk requests |
|---|---|---|---|
| **The defaults** | 25.9, 25.1, 25.5 | 4.43, 4.15, 4.51 | 29,300 |
| A query yields for 2.5 times as long by its size | 25.0, 25.0, 24.5 | 4.64, 4.91, 4.86 | 28,600 |
| Segments of 128 MiB, for which the model promised 3% | 26.1, 26.2, 25.6 | 4.60, 4.51, 4.15 | 29,700 |
| Those, yielding for 0.4 times as long | 25.8, 26.2, 25.4 | 4.59, 4.43, 4.27 | 29,800 |

## What stands in the way

The day takes 10.9 s. Its requests need 10.0 s, and the 8.4 GB that are sent would need 5.3 s in full reads, so it is at 2.1 times that limit. In a trace of seed 1's queries 120 to 179, with
a complete warm-up, the 13,728 reads of tiles had room for 18.0 GB:

| Part | GB | Could it go? |
|---|---|---|
| Needed bytes, read for the first time | 6.8 | Only by a denser code, and they are [mostly noise](dense-codec.md) |
| Read again for a query that had not started at the earlier read | 4.3 | Only with larger caches, or longer waits |
| Read again although the query had started, or its request was waiting | 0.7 | In part. The second model, with perfect queues, needs 13,000 reads |
| Gaps between selected chunks | 3.0 | No layout that was modelled has fewer reads |
| The unused rest of a run's last read | 3.2 | Larger segments did not help |

The model also bounds what coordination can still give in p95: 3% for moving waiting requests to a replica that has run ahead, 6% for choosing replicas with knowledge of every queue, and 6% for
clients that take 0.2 s instead of 0.5. None was built. A total of 12 times allows 8,900 requests, a quarter fewer, and nothing that was found gives that.

Three of the seven longest waits in each undisturbed run are of the first 12 queries, which start together on new processes. They send only 1 GB, and why they take over 3 s was not measured there.

The cost model's predictions are off by a factor of 5.4 at the median in these runs. Fitting with the disks' speed at a query's end, not at its start, did not cure that. Adding the disks' time instead of
multiplying it by the load was tried and dropped: long queries do share the disks, and a burst's slowness was then taken for that of an idle cluster.
