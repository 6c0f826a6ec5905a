# Scheduling on a compute node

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

## Why the target of 3 stands

- **The operating system's queue.** In the worst cases planning, which passes none of the five queues, went from 3 to 8 ms alone
  to 18 to 41 ms. All nodes and clients share the cores, so each of a small query's twenty hops waits for a time slice. A lower
  priority for worker threads has not been tried.
- **Jobs are not preempted.** A small query's scan, export, merge and encoding each wait for a running job to end, and a scan has
  up to 2 million readings. A spare thread for much shorter queries has not been tried.
- **Storage nodes answer in order of arrival.** On one machine their queues are short. Where they are the bottleneck, a small
  query's two reads will each wait as long as a large one's; this has not been measured.
- **The benchmark's client**, in these runs, was one session. Linux shares the CPU between sessions, and each node has its own, so
  all clients together had one node's share. Each now has a session; on an overloaded machine the ratio was then 4.8 and 3.4.
