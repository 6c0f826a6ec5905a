# Deadlines instead of fair shares

## Problem

With 12 queries always in flight, throughput fixes the mean wait; the order only decides who waits. Commit d6359ce ran short queries first
and gave users equal shares. On 243 machines its p95 was three times its mean, and its longest wait was half of the day.

## Options

In the trace-driven model of [regions.md](regions.md), at scale 1 on 40 nodes:

| Order | GB from storage | p95, s |
|---|---|---|
| Arrival | 34.7 | 9.6 |
| Strongly shortest first | 32.5 | 19.8, with a p50 of 0.8 |
| The task that most queries need, as in cooperative scans | 36.4 to 37.4 | |

The last was expected to read least. It runs a popular task early, before further queries have arrived to join it.

Every queue now uses one deadline: arrival plus a deferral. The deferral rises to 10 s around 260,000 readings per core, and then by 0.1 s
per million up to 60 s. So small queries overtake, queries of seconds keep their order, and a query of hours neither blocks them nor starves.
Storage nodes get the remaining time with each read. One mechanism replaced the fair queues, the express threads and the workers' nice value.

## On 243 machines

The archive day at scale 6, seed 2, with capped storage and caches of one sixth. Single runs, all with the release's results. The
design had been developed on seed 1 and 51 machines.

| Variant | Total, s | p50 | p95 | Longest | Least-reading fifth, p50 | GB from storage | Compute CPU, s |
|---|---|---|---|---|---|---|---|
| 1. Deferral by the logarithm of the size; a backlog limit | 153 | 6.6 | 16.7 | 24.0 | 2.9 | 255 | 5,747 |
| 2. And batched tasks, and TCP Reno | 153 | 6.5 | 16.9 | 25.2 | 2.6 | 255 | 5,311 |
| 3. The deferral above, a buffer reserve, no Reno | 154 | 6.2 | 16.6 | 21.7 | 2.6 | 257 | 5,326 |
| **4. Without the backlog limit** | 152 | 6.3 | 15.8 | 21.7 | 2.5 | 256 | 5,254 |
| 5. As 3, with 6 regions per node and replicas chosen by latency too | 157 | 6.6 | 18.0 | 30.3 | 3.1 | 257 | 5,896 |

In run 2, four nodes had the build of run 1. A compute machine was lost during run 5. Run 4 followed a rebalancing of the storage nodes.

- The backlog limit let a node await only one job while most storage nodes had 200 ms queued, so that more tasks could still be joined. It
  saved no bytes, and was deleted, as were Reno and the choice by latency.
- Batching adds a query's next tasks to a job while reads take over 50 ms. A task's bytes lie on all 40 storage nodes, so its requests were
  small. It saves 8% of the compute nodes' CPU time, and run 1's four evictions did not recur. It does not shorten the day.
- No order moves the total, which is 256 GB over 84% of the links' 2 GB/s.

## Where the other 16% go

On 51 machines the links are 95% used. On 243, samples every 2 s show about half of the storage machines at 90% or more of their one core,
counting the host's share and I/O wait. Kelvin's process has 5 s of CPU time per GB, against 3 for the release, and the kernel and the
tunnels about 10. Its profile is flat: `sendfile` 12%, `posix_fadvise` 11%, and nothing else above 3%. There are also periods of a few seconds in
which all links are half idle and few compute nodes are busy; their cause was not found.
