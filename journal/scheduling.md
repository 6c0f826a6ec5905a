# Scheduling on a compute node

[Deadlines](deadlines.md) have since replaced the fair queues, the express threads and the nice value described here.

## Problem

In the day mix's open loop the smallest third of the queries should wait at most 3 times as long as alone, at the 95th
percentile. They waited 5.4 to 6.6 times as long. One that executed in 7 ms alone took 108 ms, and one of 19 ms took 505 ms, with
almost no scan time: they were queueing.

A query passes five queues on a node. Only the first was ordered by size.

| Queue | First design | Second design |
|---|---|---|
| Task slots | Equal shares for users; by the square root of the size within a user | `FairQueue` |
| Task buffers, finish buffers | Order of arrival | `FairQueue` |
| Worker threads | Every merge and encoding before any scan, each in order of arrival | Earliest deadline, which grows with the query's size |
| Receive buffers | Order of arrival | Unchanged: each waiting contribution holds a buffer of its sender |

Equal shares alone cannot meet the target: with six active users a short query gets a sixth of the slots.

## The second design

`FairQueue` ranks a user by the service received, plus 0.25 core-seconds for each doubling of the size of the user's shortest
query. A short query thus goes first, on credit that is bounded (4 s against a query 100,000 times its size) and that the user
repays before borrowing again. An idle user's debt is remembered; otherwise a stream of short queries would start afresh each
time, and starve the long ones. The logarithm makes the rule the same for queries of milliseconds and of hours. The size is the
prediction for the whole cluster, so all nodes prefer the same query.

The workers do not use that order. A queued job already holds a slot or a buffer, so deferring it for seconds would block the
short query that needs the buffer. A job is deferred by 20 ms per doubling instead.

| Rejected, by reasoning | Why |
|---|---|
| Strictly shortest first | Starves long queries, and trusts a wrong prediction without limit |
| One deadline per query, as in admission | An hour-long query past its deadline would block every short one |

## Result

32 vCPUs of a quiet AMD EPYC for 3 + 4 + 8 nodes and the client; 90 queries with outputs of 0.2 to 310 MB, on 10 days of
384 x 384 tiles. Three alternating runs; the second design includes the memory headroom of [admission.md](admission.md), and
the parts were not measured apart.

| | First design | Second design |
|---|---|---|
| Open loop: p95 of wait / wait alone, smallest third | 6.6, 6.5, 5.4 | 4.8, 4.5, 4.1 |
| The same, all queries | 6.6, 5.6, 5.3 | 4.8, 4.4, 4.2 |
| Open loop: median wait, s | 0.47, 0.35, 0.41 | 0.28, 0.28, 0.34 |
| 12 in flight: p95 wait, smallest third, s | 1.10, 0.73, 0.89 | 0.74, 0.70, 0.93 |
| 12 in flight: p95 wait, largest third, s | 1.82, 1.78, 2.49 | 1.99, 2.41, 2.75 |
| 12 in flight: queries per second | 15.7, 16.5, 14.5 | 15.8, 15.1, 14.4 |

The largest third pays, as it must when throughput is unchanged. The constants are first guesses.

## Express threads, express slots and worker priority

The guess was that a small query waits for time slices and for running jobs. So workers run at nice 10, and a query that is far smaller than
a running one gets express threads and express task slots. Each was then turned off by itself, within running nodes: 3 + 2 + 3 nodes and the
client on 6 pinned cores of a shared machine, 200 queries, 192 x 192 tiles, three alternating rounds. All figures of the third round's end are
high, presumably from other load on the machine.

| Open loop: p95 of wait / wait alone | Smallest third |
|---|---|
| All three | 12.7, 14.2, 12.4 |
| Without express threads | 8.0, 12.5, 13.9 |
| Without express slots | 12.7, 7.1, 17.3 |
| Without the lower priority | 8.4, 11.4, 40.1 |
| None | 11.2, 13.7, 21.2 |

**No gain exceeds the noise.** The ratios are far above those on 32 cores; here the median small query takes only 30 ms alone, and the clients,
the ingest and every node compete for 6 cores.

## The queue at the storage nodes

On [separate machines](../docs/benchmarks.md#day-mix) the ratio was 5.4 to 7.6 with all three. Each job's stages were timed there. A small
query's job waited 2 ms for a slot and 5 ms for its scan, but 34 ms for its indexes and 36 ms for its columns; with storage links capped at
400 Mbit/s, 43, 2, 75 and 129 ms. The [read windows](storage-bandwidth.md) kept 100 ms of large queries' bytes in the network, where no
priority applies, and each task waited behind them twice.

Each figure below is from one run, so differences under about 1 mean little. The constants were chosen on the benchmark's own queries.

| Capped links, 100 queries, 3.6 a second | Smallest third: p95 | Mean |
|---|---|---|
| Windows of 100 ms | 7.1 | 2.7 |
| A: short queries bypass the window, large ones get a tenth of it, more express slots, reads deferred by 2 s per doubling | 4.7 | 2.2 |
| A, with a second connection for short queries and indexes | 4.0 | 2.2 |
| B: windows of 25 ms, requests not cut to fit, reads deferred by 2 s per doubling | 2.7 | 1.7 |
| B, with a tenth of the window for large queries, and more express slots | 3.2 | 1.7 |
| C: windows of 20 ms, steered by the least latency of the last 100 to 200 ms | 4.2 | 2.4 |
| C, growing only while used and by at most half; at least 128 KiB instead of 256 | 3.8 | 2.0 |

The least latency lags, so C grows the window while the queue is already forming. The chosen rule grows on the latest latency, and shrinks
only after 80 ms above the target.

| Capped links, 200 queries, 3.9 a second | Smallest third: p95 | Mean |
|---|---|---|
| The chosen rule | 4.8 | 2.6 |
| With windows from 128 KiB that start at 512 KiB, and twice the express slots, from half the size (**chosen**) | 3.3 | 2.2 |
| The same, shrinking at once | 3.9 | 2.4 |

### Without caps, small windows cost throughput

There the storage machines' CPU is the limit, and the host stops a saturated virtual machine ten times a second for up to 43 ms, as a
real-time thread's sleeps showed. No order of requests hides that, and a small window runs empty in each pause.

| Uncapped, 200 queries, 10 to 10.7 a second | Smallest third: p95 |
|---|---|
| Windows of 100 ms | 5.4 to 7.6 in 5 runs |
| Windows of 5 to 25 ms, with requests cut to fit them | 11 to 50: the cluster fell behind the arrivals |
| Windows of 20 ms, requests not cut, more express slots | 9.1 |
| A second connection for short queries, more express slots | 5.9 |
| A tenth of the window for large queries, more express slots | 7.8; 8.6 with the second connection |
| Send buffers of 256 KiB on the storage nodes | 11.4; 9.5 and 15.6 with the second connection |

The chosen constants gave 3.9, 4.0 and 4.1, but partly because the open loop follows the closed loop's throughput, which fell from 12.3 and
13.0 queries a second to between 10.4 and 12.2. The p95 wait with 12 in flight rose from 2.0 and 2.3 s to between 2.6 and 3.3 s. On 6 cores of
one machine, 12 queries at once took 4% longer. So a window now also holds 3 ms of its node's peak rate. With that they took 2.45 to 2.68 s,
against 2.39 to 3.15 s with the old constants (8 alternating runs each).

That restored the day mix's throughput, on other machines, and left its ratio at 4.4 to 6.0. A cost remains where the storage machines' CPU is
saturated. On 5 + 25 uncapped machines, 12 queries at once took 18.9, 17.9 and 17.5 s, alternating with 19.8, 17.1 and 15.9 s for the old window
constants without hedging, and the storage nodes sent 3 to 11% fewer bytes a second.

## What remains

- The size classes are by output, and priority is by work. Two of the 66 smallest queries are costly (one reads 252 MB), and wait 6.5 to 10
  times as long as alone. The p95 is the fourth worst, so that leaves room for one more.
- The closed loop's throughput leaves out the large queries that are unfinished at its last arrival. With capped links it was 4.9 queries a
  second where the links allow 4.3, so the open loop ran at 91% of capacity, not 80%.
- Outside the driver (HTTP, two commits and the client), the worst small queries spend 80 to 230 ms, against 21 to 35 ms alone.
- Where the CPU is the limit, as on the 6 cores above, the ratio is now 6.4, 5.2 and 10.1. No stage dominates: a small query's job waits
  under 10 ms for its slot and reads, and planning, admission and the download slow down as much as the scans.
