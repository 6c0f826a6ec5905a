# The cost model: physical terms, rates fitted on the cluster

## Problem

`auto` has to choose a strategy, a node count and a reservation, and say how long the query will take, on hardware that the
author has never seen. The first version multiplied guessed constants by one measured scan speed. It tried one node count and three group
counts, spread a section evenly over its blocks, and knew nothing of links, load or data placement.

## What was chosen

1. **Count the work by placing it.** `TrafficEstimator` assigns homes with the driver's own `HomeAssigner`, deals out the tasks as
   stealing would, and counts readings, replicas, messages and bytes. Formulas in P and G, as in
   [the predictions](strategy-predictions.md), assume that tasks are not local, and are off by two orders of magnitude once they are.
2. **Time is a smooth maximum of pipelines** (cores, the busiest storage node, a node's link, the busiest holder), plus latency, plus
   the finishing phase: 28 terms in `CostTerm`.
3. **Nodes measure four speeds**, which give each term an initial rate. A query is one sample, and the estimate is a low quantile of
   32, because cold code and overload only ever slow a sample down.
4. **The leader fits the rates** to the last 96 finished queries (`Calibrator`): least squares of the logarithm of the time, with
   linear tails, and a penalty for leaving the initial rates. One rate scales everything, so that a slow machine does not distort
   the proportions that decide between plans.

| Option | Verdict |
|---|---|
| The last second of scanning as the node's speed (first version) | Replaced. One cold or starved task overwrote it |
| Node speeds alone | Kept for the first queries. They cannot see that storage nodes are shared, or that nodes share cores.  |
| Each driver keeps its own corrections | Not built. With 200 drivers each would see few queries, and keep its cold ones for long |
| Fit corrections to the node speeds instead of absolute rates | Not built. The speeds drift with the mix of queries, and the corrections would have to chase them |
| Choose the fastest plan | Replaced by the least time plus delay to others, so that a storage-bound query leaves nodes and memory free |

## What went wrong

- **`auto` lost to the plan that it chose.** On 16 machines, queries for which it chose replicated on all nodes took 417 and 379 ms,
  against 278 and 258 ms forced. Drivers rotated over the nodes, so the planner rarely got compiled, and the search ran in the
  interpreter. On 200 machines planning took 300 to 750 ms of a 2 s query. Now the most recent driver wins a tie, and forced
  strategies are evaluated for `explain` only. The study was at fault too: `auto` always ran first, and paid for compiling each query's
  expressions. The two causes were fixed together, so their shares are unknown. On new queries (one machine) the ratio to the best
  forced strategy was then 0.93 in geometric mean; before, on separate machines, it was 1.16.
- **The last node got up to 1.5 shares.** The bisection over the work per node accepted an excess there. A unit test found it.
- **A burst is mispredicted.** Twelve queries that are submitted at once all see an idle cluster: 2.8 s predicted, 7.7 s actual. The
  leader gives such observations a low weight, from the load at their end.
- **A slow link between two groups is invisible.** There is one peer bandwidth for the cluster. See [the study](strategy-study.md).

## Planning time

CPU time of one thread, compiled, for random sections, on a machine with a load of 170:

| Sections | Nodes | Grid | First version of the new estimate | With a shortcut for sections within one block |
|---|---|---|---|---|
| 70,000 | 8 | 1° | 30 ms | 20 ms |
| 70,000 | 8 | 0.05° | 30 ms | 21 ms |
| 1,000,000 | 200 | 0.05° | 1.2 s | 1.1 s |
| 1,000,000 | 1,000 | 0.004° (4 billion cells) | 6.7 s | not measured |

Nine tenths of the 20 ms is the pass over sections, not the search. The aim of a few milliseconds is missed. The last row visits
about 400 blocks per section, twice; a difference array would remove one of those passes.

## Predictions on a young cluster, and after a burst

The public queries, one at a time, on the peer set-up with 4 vCPUs. Single runs.

| Fault | Predicted, actual | Cause | Change | Then |
|---|---|---|---|---|
| A cluster's second query | 41 s, 5.9 s | The only sample of the encoding speed was 1,356 ns a byte, from cold code; later ones are 1 to 2 | The encoding and peer speeds are bounded by the scan and storage speeds, and a query's scan speed is that of its last tasks | Not measured by itself |
| The first query after three bursts | 15.3 s, 2.1 s | A burst's last queries are planned and end on an idle cluster, so their load was recorded as 0 | The driver samples the load during the run | 3.0 s, 1.8 s |

Variants of the fit were compared by replaying two recorded series (59 and 66 queries, from a cold start). The figures are the mean absolute
error of the logarithm, for queries 13 to 36; later it is 0.07 to 0.2 under every variant.

| Variant | Public queries | Small random queries |
|---|---|---|
| As it was | 0.14 | 0.38 |
| A shared error for all terms of one kind (kernels, messages, links) | 0.15 | 0.37 |
| That, and slow outliers weighted 0.3 instead of 0.6 | 0.15 | 0.30 |
| That, and a decay of 0.93 per query instead of 0.975 | 0.14 | 0.32 |

The guess was that faster kernels would leave all the message terms too low together, and that a correlated prior would find that sooner. It
gained nothing, and was removed: early errors come from the compiler, which makes a query's first run up to twice as slow. The weight
is now 0.4 and the decay 0.95.

## Near ties

On compact tiles the predictions for one group and for several are often within 2%, so the choice followed the noise of the fit. Measured,
the plans that shuffle were usually 5 to 15% slower, because a task keeps its place in the window while a holder's worker is busy. They
now have to win by 6%. Under load, total CPU time did not separate the two: 12 queries at once took 48 and 53 core-seconds on the compute
nodes under `auto`, and 52 and 52 under `replicated`, with all four cores busy to the end. Merged and shuffled bytes are 3% of the bytes read.

`auto` also lost 18% on a sparse accumulator of 100 MB, probably because its floor on a slice's readings left too few slices for 16 nodes. A
slice is now also at most a quarter of a node's share of the accumulator, or 1 MiB.

## A fit that oscillated, and a missing term

In the sweep on 16 machines the first predictions were off by 30% at the median, against 7% for the random queries just before it.

- **Many small sections were predicted at 0.9 s and took 2.2 s.** The likely cause is the storage nodes' work per request, for which the
  model had no term. The fit raised the rate per section twentyfold and the scale fourfold instead, which spoiled the next predictions.
  `BUSIEST_STORAGE_RANGE` now counts the chunk ranges of the busiest storage node.
- **The prediction for a repeated query of 4.5 s alternated between 5.4 and 7.4 s.** Nothing checked that a Gauss-Newton step lowered
  the loss. A step is now halved until it does.

That series' observations were not recorded, so the variants were compared by replaying a later one of 388 queries, which has no such
oscillation. The figures are the mean absolute error of the logarithm.

| Variant | All runs | The first run of each of 30 queries |
|---|---|---|
| As it was | 0.121 | 0.219 |
| Halved steps alone | 0.119 | 0.216 |
| The new term alone, weight 4e5 | 0.105 | 0.200 |
| Both | 0.104 | 0.200 |
| **Both, weight 1e5** | 0.108 | 0.213 |
| That, with 256 samples and a decay of 0.99 | 0.107 | 0.178 |

With the larger weight, an uncalibrated cluster gave a query over 20,000 small tiles fewer than 8 of 16 nodes, which a planner test rejects.
The longer history was not adopted: the study repeats each query 13 times, so 96 samples hold only 7 distinct ones, unlike real traffic.

## A prediction of NaN

A section that starts at -180 degrees also has a sliver at a global grid's east edge. Its high edge was clamped to 0.001 cells inside the
grid and its low edge was not, so it had a negative length and reading count. A plan in passes took the square root of that. The NaN then
ranked an idle user first in the executor's fair queue, and the exception stopped the node's buffer pool for good.

The first guess, a section of zero width outside the box, did not reproduce it in 300 random plans; on a global grid, the 185th did. The
clamp is now monotonic, and the queue, the pools and the fit each withstand a value that is not finite.
