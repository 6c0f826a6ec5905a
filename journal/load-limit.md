# A limit on a node's share of the readings

The limit has since been deleted: with [regions](regions.md), the planner bounds a node's share when it places the tasks.

## Problem

On 200 nodes the busiest node scanned 1.16 to 1.50 times the mean, against a target of 1.25. Skew was not the cause: uniform input gave
1.40. Stealing equalizes finishing times, not work, and among many nodes a few are always ahead. On one machine the scheduler decides
which. On separate virtual machines it is the processor: the node with 1.39 times the readings had 0.6 times the mean CPU time.

## Options

| Option | Verdict |
|---|---|
| Smaller tasks | Not tried. They shrink the rounding error, and a node that is 40% faster still takes 40% more |
| No stealing while the estimates are even | Not built. With one slow node the wait was 1.6 s without stealing, and 1.0 s with it |
| A fixed cap at 1.2 times the mean | Rejected by calculation: if half of the nodes are four times as fast, it doubles the wait |
| A cap that is lifted for all nodes when it would cost over 5% | First version. With few tasks per node, nearly all are at the cap together, so it is lifted and bounds nothing. Found by reasoning |
| **The same test per node, for itself and the nodes ahead of it** | Chosen |

`LoadLimiter` takes a node's share of the readings so far as its share of the throughput. Leaving the queued share q of the work to nodes
without a share s of the throughput adds q s / (1 - s) to the time. A node stops at 1.2 times the mean if that is under 5%. The limit
applies only once the last window and pass are queued; earlier the mean is unknown, and each would pay the 5% again. It lapses when no node
below it has started a task for two task latencies, so a stalled node cannot keep tasks queued.

## Result

200 compute nodes on 32 vCPUs of a quiet AMD EPYC; `auto` used 50 of them. Readings of the busiest node over the mean, for the cheap query:

| | Uniform | 30-fold hot spot | Nine tenths in one cell |
|---|---|---|---|
| Before, one run | 1.40 | 1.50 | 1.30 |
| `23f2663`, seven runs | 1.14 to 1.19 | 1.19 | 1.15 to 1.20 |

The waits were not compared with and without the limit on one build, since the kernels changed in between. In the unit test's model, with
speeds that vary by 20%, it costs under 6%.

## What it does not fix

- **CPU time.** With a cheap query a node scans for a few dozen milliseconds, and one collection or compilation doubles that. The busiest
  node has 1.4 to 2.2 times the mean, on uniform input too. With a costly expression it has 1.1.
- **A `where` that the planner cannot see** and that empties three quarters of the tasks leaves the busiest node at 2 to 4 times the mean.
  A task without readings still takes a round trip to the driver and one for its indexes, so nodes become thieves late.
- **Nodes of very different speeds.** With 16 nodes on 4 cores and a costly expression, the busiest had 1.18 to 1.75 times the mean readings
  in eight runs, and a median of 1.10 times the mean CPU time. On 16 separate machines it had at most 1.20 in readings.
