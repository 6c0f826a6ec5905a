# The leader measures slow nodes

## Problem

On 200 one-core compute machines, one link of 10 Mbit/s made the day's p95 3.6 times as long, for minutes ([K15](bugs/bug-K15-sick-nodes.md)). Meanwhile the
[comparison of scan times](slow-nodes.md) avoided a third of the healthy nodes ([K930](bugs/bug-K930-healthy-nodes-evicted-as-slow.md)). A slow link does not lengthen scans, and the
echo of `BandwidthProbe` fires only under 2 Mbit/s, so nothing saw the node.

The limit is the lost capacity: 0.5% for one node of 200, and 2.5% for five. The queries in flight when the fault starts also pay for its detection, once.

## Options

| Option | Verdict |
|---|---|
| Compare each node's progress in queries with its peers' | Rejected. It is what scan times do, and they were wrong for a third of 200 machines. Read times would be worse: they are mostly disk queues, and differ by region. A node that gets no work also shows no progress, so queries must pay for its probation |
| Repeat overdue merges and slices, without a verdict | Rejected by argument. A partial on the slow node has to cross its link or be redone, and every query finds that out again |
| A higher limit for the echo | Rejected by argument. A healthy link that is full fails it, as does a cluster whose links are all slow |
| **Measure the capacity that the node can get, and compare it with two peers** | Chosen |

## Design

1. `SlownessSymptoms` reports a heartbeat that is 40 ms late, a slow transfer or slow scans. The node's own use of 15% of a core and 3 MB/s clears the first two.
2. `SlowNodeMonitor` has such a node run `CapacityProbe`. That adds load, and reads the process's CPU time and the kernel's byte counters. Work and probe count alike,
   so being busy is no evidence. A healthy node ends after 60 ms of CPU time and 1 MiB.
3. If the better of two windows of 0.3 s is insufficient, the node and two peers measure at once. The verdict needs both peers to get four times as much.
4. The verdict joins the leader's degraded nodes, which already get no driver, grant or relay unless nothing else fits. Drivers move, plans leave the node out but keep its
   regions, and running queries evict it once a redo's time has passed.
5. The same measurement ends the verdict, so no query is a trial.

Inconclusive comparisons back off for the node and the cluster, because a cluster of equally slow nodes has no capacity to spare for them.

## What failed

- **The peers with the next ids.** With five slow nodes, one had another as its peer, and its verdict came 3 to 4 s after the others'. Peers now have no symptom and no pending check.
- **Moving the driver was not enough.** The query of `test_slow_link.py` ended 8.6 s after the move. The replaced sessions' calls to the slow node still held their buffers, and only an
  eviction cancels those. A new session now adopts the calls, and its driver abandons the slow nodes: 0.5 and 0.6 s, in two runs.
- **Up to 16 checks at once** measured a cluster of 12 equally slow nodes 264 times in 10 simulated minutes. After four inconclusive checks only one runs at a time.

- **The sum over all interfaces.** On 243 machines there was no verdict at all, and the day took 235 s instead of the earlier 166: nothing else avoided the node any more.
  The machines' tunnel has each byte on two to four interfaces, as a bond or VLAN would. Network namespaces with one veth each had not shown it.
- **The busiest interface.** There was still no verdict within 50 s, when the run was stopped. The tunnel relays through `lo`, in bursts ahead of the cap. Without `lo` the verdict took 2.3 s.

[The figures on 243 machines](tails-at-full-size.md) have both kinds of fault.

## Measurements on one machine

`benchmarks/slow_day.py DAY --compute 20 --query-count 100`, on `--scale 0.2 --tile-factor 2 --seed 47`; the design was tuned on seed 31. All 27 nodes and 6 clients shared 8 cores of a
machine at a load of 35 to 70. Two clusters, of f381f502 and of its parent, ran their passes alternately. Each fault started with its pass, on other nodes. Every pass had the same results.

| Pass | Total before, s | After | p95 before, s | After | After, of the queries that started after 5 s |
|---|---|---|---|---|---|
| Healthy | 19.2, 17.9, 15.2 | 18.2, 19.2, 17.7 | 1.8, 1.5, 1.4 | 1.7, 1.7, 1.6 | 1.7, 1.7, 1.6 |
| One link at 10 Mbit/s | 57.6, 40.7, 24.2 | 20.8, 18.8, 17.1 | 9.5, 6.7, 4.0 | 2.1, 2.2, 1.8 | 1.7, 1.6, 1.6 |
| Five links | 140, 121 | 19.0, 20.4 | 24.2, 20.6 | 3.1, 3.0 | 1.6, 1.7 |
| One node at 5% of a core | 27.8, 21.5, 22.6 | 20.4, 18.7 | 5.2, 3.0, 4.3 | 2.2, 1.8 | 1.5, 1.5 |
| Five nodes | 24.5, 26.3 | 21.4, 19.7 | 5.7, 4.4 | 5.4, 4.3 | 1.5, 1.7 |

Only the first two rows have three runs of both versions. The healthy passes were slower with the change in two of three pairs, by up to 16%; the runs of one version differ by as much.
The parts of the change were not measured apart. The cores are the limit here, so a node that is left out costs no capacity.

The total is within 1.2 times the healthy one. The p95 is so only after the verdict: the 6 queries in flight at the fault's start wait 3 to 8 s, and they are 6% of a pass.

Before the change, a slow link's time went into execution: 296 s of a pass's queries against 39, with planning, the queue and downloads unchanged. Tasks waited 353 s to send contributions,
against none, and merges took 148 s instead of 74. With five links, reads also took 2,158 s instead of 471. So every step that touches the node waits for it.

## Limits

- A verdict takes about 3 s, and up to 7 s for one of five throttled nodes. Until then a slow driver can evict healthy nodes as silent: 15 in one query.
- A node with over 15% of a core and 24 Mbit/s gets no verdict, nor does a link that is slow in one direction while the other carries over 24 Mbit/s.
- A slice pack whose only copy is on the slow node is downloaded from there, not recomputed.
- On a starved host a lack of CPU time can look like a slow link: one of four nodes got a verdict with 27% of a core and 20 Mbit/s, where its peers had 112 and 118.
- The seeded simulation has no `CapacityProbe`, so it does not combine verdicts with other faults.
