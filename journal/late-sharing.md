# Sharing reads with tasks that arrive late

## Problem

On 243 machines the archive day read 42.7 GB per unit of scale, where the trace-driven model of [regions.md](regions.md) gave 34.4 for the same
seed. Only a tenth of the uncached bytes was shared, against a fifth in the model. Queries that read 14 MB waited 3 s, despite their deadlines.

The model bound one job at a time. The engine binds a task to a job seconds before storage serves it, and a task that arrives in between
reads the same bytes again. With that delay added, the model reproduces the loss. GB from storage at scale 1, for the queries of three seeds:

| Bound to jobs, per node | Further rule | Seed 1 | Seed 2 | Seed 4 |
|---|---|---|---|---|
| Nothing | | 34.6 | 34.4 | 31.4 |
| 8 MB | | 35.5 | 35.1 | 31.5 |
| 28 MB, the buffer pool | | 37.6 | 37.3 | 33.9 |
| 60 MB, with jobs that wait for the pool | | 41.3 | 40.7 | 36.8 |
| 28 MB | The cache keeps what waiting tasks need | 34.7 | 34.6 | 31.4 |
| 24 MB | That, and no joint jobs at all | 35.6 | 36.2 | 32.6 |
| 24 MB | **That, and a task joins only if it shares 30% of its uncached bytes** | 33.8 | 33.3 | 30.2 |
| Nothing | Frequencies known in advance | 31.8 | 32.6 | 29.3 |

## Options

| Option | Verdict |
|---|---|
| Bind less | [Tried before](deadlines.md), without a gain. It also shrinks the requests |
| Add tasks to a running job | Not built. The job would need further indexes and buffers while it holds some, and would have to unite bucket filters already sent |
| Subscribe to ranges in flight | Not built. It does not help a task that still waits for a slot when the bytes are released |
| **The late task waits, and the cache pins the common ranges** | Chosen. It holds no memory, and failures stay per job. It needs a cache |

A waiting task has not read its indexes, so its need is estimated from its chunks and its query's variables. For the same reason the 30% became
"a variable in common", and applies only while storage is slow; otherwise a joint job also saves decoding.

## Measurements

The archive day at scale 3, seed 2, on 3 + 20 + 100 machines with storage capped at 400 Mbit/s and caches of one sixth. Single runs on the same
machines, with equal results. Runs 2 to 4 logged each job.

| Run | Total, s | p50 | p95 | Longest | Least-reading fifth, p50 | GB from storage | GB shared |
|---|---|---|---|---|---|---|---|
| 1. `adf6067` | 139.5 | 6.5 | 13.8 | 16.7 | 2.43 | 129.0 | 13.5 |
| 2. Waiting and pinning, the join rule, and the first three rows below | 128.5 | 5.7 | 14.4 | 21.7 | 1.30 | 118.9 | 21.0 |
| **3. And the last three rows** | 121.4 | 5.8 | 13.7 | 17.9 | 1.11 | 114.6 | 26.3 |
| 4. As 3, with one network thread per storage node, not four | 122.2 | 5.9 | 13.3 | 18.0 | 1.25 | 113.5 | 27.9 |
| 5. As 3, without the join rule, and preferring one replica of each tile | 124.7 | 5.8 | 13.5 | 18.3 | 1.18 | 116.8 | 23.9 |

The changes within runs 2 and 3 were not timed apart. Each removes a defect that the code or the log showed:

| Defect | Evidence | Change |
|---|---|---|
| Jobs with late deadlines filled the buffer pool, and storage served them last | Small queries waited 3 s | Each deadline takes at most three quarters of what later ones leave; small queries lead by 16 s, not 10 |
| The send window counted a read of a few buckets with its whole columns | Its rate, and so its size, was inflated | It counts the bytes sent |
| A disk read started only when its response was due | A request with buckets also advised the kernel twice per range | Reads are prefetched once, when queued |
| The pool also reserved whole columns for bucket reads | One job held 32 MB for 0.3 MB from storage; 230 joint jobs were split up | It reserves the expected length, and at least a quarter: 2 were split |
| A stolen task got a new deadline | One waited 5.7 s for storage at the end of its query | Tasks keep their query's position for 12 s |
| Nodes got equal numbers of regions, whatever their weights | The busiest node had 1.45 times the mean input | A bound on the weight: 1.31 |

The runs had that bound at 1.09 times the mean. A 51st node then moved 25% of the tasks, at 1.22 it moved 14%, and at 1.28, the value chosen, 7%.

One network thread orders all requests in one queue and takes 11% less CPU time, but the day did not change, and one blocked `open` would
stall the node. Preferring a replica was meant to halve the page cache's working set; the disks read 10.5 GB against 11.2. Neither was kept.

## What remains

- **The p95 did not move.** With 12 queries always in flight, each small query that ends sooner lets a larger one in. The gain went to the
  throughput and the small queries.
- The links are 94% used, so only fewer bytes can shorten the day. The engine reads 38.2 GB per unit of scale against the model's 33.3.
  A query's median node finishes after 4.0 s and the query after 6.0 s, and in that tail it has nothing left to share.
- One machine, about half as fast as the others, finished last in 52 of the 240 queries. Tasks that a node has received are not stolen.

## The day at full size

The model with the chosen rules, at scale 1 (12.0 GB stored), in GB from storage for seed 2's queries. The warm day follows a day of seed 4's.

| Share of the archive in the caches | 0 | 1/12 | 1/6 | 1/3 | 2/3 |
|---|---|---|---|---|---|
| From empty caches | 54.0 | 40.5 | 33.3 | 24.6 | 14.3 |
| Warm | 53.3 | 39.7 | 31.3 | 19.9 | 5.9 |
| Measured from empty caches, per unit of scale | 62.6 (`adf6067`) | | 38.2 | | |

With unlimited caches the 123 machines took 71 s from empty ones, and 41 s for the same day again. That second day read 2.9 GB from storage, and cost
the compute nodes 30 ns a reading in all threads, which gives the CPU time in the predictions.

## On 243 machines

`581f812`, which has the looser bound on weights and keeps states, took 138 s with a p95 of 15.0 s, in one run. It read 237 GB, or 39.5 per unit of
scale, and used 86% of the links. The storage machines were busy for 76% of the time, counting the host's share, and read 66 GB from their disks.
