# The strategy study, against the predictions

[The predictions](strategy-predictions.md) were written before the executor. The commands are in
[docs/strategies.md](../docs/strategies.md), and the set-ups [below](#all-set-ups-with-placement-by-slices). Only [the last sections](#again-with-regions) have regions. The datasets are small, so most queries take 0.3 to 7 s, and latency weighs more than it would
at full size.

| Series | Build |
|---|---|
| `vm-16`: seed 101, skew, sweep, textbook forms | `bf28e9f` |
| `hosts-200` | That plus `ac21b26`. Downloads used 16 connections, but 4 for the costly skew and the partitioned textbook forms |
| `vm-16`: seed 102, large outputs; `vm-8`; `slow_link-8` | `a0104eb` plus `5795518` and `51a476a`, whose initial weight was then four times as large |
| `local-8`; `local-16` | `8433a4f`; `2931e33` |

The CSV leaves out the first series on 200 nodes, which led to the two fixes under "What 200 nodes showed". In it the hot spot's wait was
1.0 times the uniform one, the 1.25 GB result took 13.2 s, and the dozen 29.1 s.

## Dense replicas of a 190 MB accumulator

Replicated, uniform readings. "Textbook" has all five optimizations disabled. `hosts-200`: means of two runs.

| Enabled | `vm-16` wait | Merged | Peak per node | `hosts-200` wait | Merged | Peak per node |
|---|---|---|---|---|---|---|
| Textbook | 8.8 s | 3,114 MB | 201 MB | 86 s; see below | Over 36,370 MB | 188 MB |
| Sparse replicas alone | 6.0 s | 1,572 MB | 201 MB | 25.4 s | 9,179 MB | 180 MB |
| Task locality alone | 6.6 s | 3,114 MB | 54 MB | Not measured | | |
| Both | 2.4 s | 19 MB | 21 MB | 3.4 s | 146 MB | 5 MB |
| All five | 2.3 s | 73 MB | 26 MB | 3.5 s | 297 MB | 8 MB |

The textbook merge is (P - 1) A, with the padding of edge blocks. **Neither remedy does much without the other.** Stealing doubles to
quadruples the small merge that is left, and changes no time here.

On 200 nodes the textbook query first **failed**. Each driver stalled its event loop for over 2 s, the leader counted its node dead, and
after ten drivers the query ended. Every slice has 200 partials. One run per row, each on top of the one before:

| Change | Outcome |
|---|---|
| None | Failed after 35 s; nine of the ten drivers lasted about 3 s or less |
| Empty partials share one bitmap. The guess was that the driver's heap was full | The same, so the guess was wrong. Kept, since it saves two bitmaps for each empty partial |
| Binding a task no longer searches all of a slice's partials | The first driver lasted 23 s. Its successors stalled while adopting, and the query failed |
| Adopting a partial no longer intersects it with all the others | Succeeded after 86 s, with the sixth driver |

The last run is not in the CSV: the time on the machines ended before its values were compared, and its merged bytes are the last driver's
alone. What still stalls a driver is not known. On 200 separate machines an earlier build took 50.6 s for a fifth of the readings.

## Partitioning with a 30-fold hot spot

Partitioned, 12 MB. "Holder" and "scanner" are the busiest node's received bytes and readings, over the mean.

| Enabled | `vm-16` engine time | Shuffled | Holder | Scanner | `hosts-200` engine time | Shuffled | Holder | Scanner |
|---|---|---|---|---|---|---|---|---|
| Textbook | 4.4 s | 1,136 MB | 4.9 | 1.0 | 8.9 s | 4,820 MB | 12.4 | 1.1 |
| Equal-work slices alone | 2.8 s | 1,121 MB | 1.8 | 1.0 | 5.7 s | 4,819 MB | 2.9 | 1.1 |
| Task locality alone | 3.0 s | 95 MB | 4.7 | 6.1 | 5.3 s | 1,653 MB | 14.1 | 16.4 |
| Stealing alone | 4.6 s | 1,136 MB | 4.9 | 1.2 | 7.4 s | 4,873 MB | 12.5 | 1.3 |
| Combining alone | 1.7 s | 356 MB | 3.4 | 1.1 | 4.5 s | 2,066 MB | 9.2 | 1.1 |
| All five | 0.8 s | 19 MB | 1.9 | 1.2 | 1.7 s | 80 MB | 5.3 | 1.2 |

The textbook form takes 5.3 times as long in both; 8 was predicted. With 200 nodes on one machine it took only 1.4 times, because a
swamped holder takes its idle neighbours' CPU, and loopback has no link to fill.

## The predictions

| | Prediction | Outcome |
|---|---|---|
| 1 | Uniform input, small accumulator: a tie within 10% | Right: 1.75 to 1.77 s on 16 nodes, and 3.04 to 3.07 s on 200 |
| 2 | A large accumulator: partitioned wins | Right for dense replicas (8.8 against 2.4 s). With the remedies it is a tie on 16 nodes. Replicated wins on 200 (3.1 against 3.4 s) and across the slow link (2.4 against 3.1 s) |
| 3 | Skew: replicated wins, and the busiest holder has 13 times the mean | 12.4 times. With the remedies partitioned takes 5 to 22% longer on 200 nodes, and is level on 16 |
| 4 | A costly expression narrows every gap | Wrong: at 0.8 MB on 200 nodes partitioned is 26% behind with it, and level without. The cause was not examined |
| 5 | The remedies cut the merge to 1 to 3 A, and bring the strategies within 20% | The merge is 0.4 A on 16 nodes and 1.5 A on 200. On compact tiles the gaps reach 12% and 37% |
| 5 | Scattered points: replicated wins if N r > P A, otherwise partitioned | Right on 200 nodes at all three sizes. Hybrid is 5% ahead of partitioned at 190 MB |

Across the slow link, the default hybrid (3 groups, one of which straddles the link) is the slowest on scattered points at 190 MB: 5.6 s
against 3.6 s with 2 groups. The model has no topology; `auto` was within 6% of the best in the four cases.

Two tiles on at most four storage nodes separate the strategies only on 200 nodes, through fixed costs: 0.75 s replicated and 1.5 s
partitioned, against 0.31 s for `auto` on 13 nodes.

## What 200 nodes showed

Not predicted: **the node count and fixed costs matter more than the strategy.** `auto` took 0.77 times the best forced wait.

- **A grant of 50 nodes was two whole hosts.** Equally loaded nodes were taken in order of their ids. They are now interleaved by host.
  The hot query on 50 nodes went from 2.9 s of engine time (one run) to 1.2, 1.3 and 2.0 s, and the costly one on 100 nodes from 6.7 to
  7.3 s down to 5.0 to 5.3 s. These are consecutive series, not alternating ones.
- **The download was bound by round trips.** Hundreds of slices end together, and the client fetched four at a time. Waits of three
  alternating runs:

  | Connections | 6 MB | 95 MB |
  |---|---|---|
  | 4 | 1.88, 1.81, 1.67 s | 5.1, 4.9, 4.8 s |
  | **16** | 1.44, 1.46, 1.31 s | 3.2, 3.3, 3.1 s |
  | 48 | 1.42, 1.56, 1.41 s | 3.0, 2.7, 2.7 s |

## What stands

- **On all 200 nodes the busiest often has 1.28 times the mean readings**, which is 12 tasks against 9.4. `auto` on 100 nodes reached 1.30
  once in the sweep. Second copies of stragglers ignore the [load limit](load-limit.md) and may be the cause; that was not tested.
- **A selective `where` with a cheap aggregate** leaves the busiest node at 2 to 3.9 times the mean. A likely cause: a task without readings
  still fetches its tile indexes, which here takes nearly as long as a scan, so nodes become idle late.
- **The shared scan order may cost a lone query up to a tenth.** On 16 nodes it cut 297 tasks where partitioned had 181, and the sweep's
  worst ratios there (1.10 to 1.12) are all such cases.

## Found on the way

200 simultaneous uploaders crashed storage nodes: when a client hung up on a connection that was paused for lack of memory, Netty read
all its pending bytes anyway. Such a connection is now closed. That load also stalled ingest, with uploads timing out and being
repeated; 32 uploaders did not. The fix has a unit test, and has not been tried under that load.

## All set-ups, with placement by slices

Medians of three to eight alternating [runs](../benchmarks/results/strategy_study.csv), without a cache. Compute nodes have 256 MiB and one worker.

| Set-up | Hardware, all AMD EPYC | Readings per dataset |
|---|---|---|
| `vm-8`, `vm-16` | A 1-core virtual machine per node, capped at 1 Gbit/s; 5 storage nodes | 268 million |
| `slow_link-8` | The same in two groups of 4, joined by 100 Mbit/s and 20 ms | 268 million |
| `hosts-200` | 8 virtual machines of 8 cores, each with 25 compute and 5 storage nodes | 1.07 billion |
| `local-8`, `local-16` | 4 vCPUs of a shared machine for all nodes and the client; 4 storage nodes | 50 and 92 million |

The virtual machines' traffic goes through tunnels that use their cores, and their speeds differ by up to a factor of 2. Most queries on
them are bound by the links. In those runs `auto` and `replicated` cut up to twice as many slices as they do now.

### Which strategy wins where

![Wait against accumulator size for each strategy](../docs/images/strategy-sweep.png)

| Input | 8 and 16 nodes | 200 nodes |
|---|---|---|
| Compact tiles, uniform or hot | All within 12% | Replicated; the others take up to 37% longer |
| Scattered points, 0.8 MB | Replicated: 1.7 s against 2.4 s on 8 nodes | Replicated: 3.1 s against 4.5 s |
| Scattered points, 190 MB | Partitioned by at most 10%; on 8 nodes it needs a quarter of the memory | Hybrid: 7.6 s; partitioned 8.0 s, replicated 11.4 s |
| 190 MB across the slow link | Replicated for compact tiles; for scattered points, one group on each side | |

On 200 nodes the node count matters more: `auto` mostly takes 50 or 100, and beats every forced strategy. The 12 MB grid is aligned with
[the coarse coordinates](coarse-coordinates.md), so it reads fewer bytes. Scattered datasets have a quarter of the readings.

### Auto against the best forced strategy

A held-out set has 16 queries with random boxes, aggregates, filters and sizes from 0.8 to 120 MB, on swaths, points and grids. Its seed
draws both queries and data, and was not used to develop the model that it tests. The prediction is the one made before a query first ran.

| Set-up | Queries | Wait, geometric mean (target 1.1) | Worst (1.3) | Median error of the prediction (25%) |
|---|---|---|---|---|
| `vm-16` | Held out, seed 101 | 1.00 | 1.07 | 7% |
| `vm-16` | Held out, seed 102 | 0.99 | 1.15 | 10% |
| `local-8` | Held out, seed 104 | 0.72 | 0.91 | 15% |
| `vm-8` | The sweep's 12 | 1.02 | 1.23 | 8% |
| `vm-16` | The sweep's 12 | 1.02 | 1.12 | 30%, before [two fixes to the model](cost-model.md#a-fit-that-oscillated-and-a-missing-term) |
| `hosts-200` | The sweep's 12 | 0.77 | 0.96 | 10% |
| `slow_link-8` | 4 of those | 1.05 | 1.06 | 17% |

### Skew

One sixteenth of the box has 30 times the density; the uniform dataset has as many readings. The targets are 1.15 for the wait and
1.25 for the busiest of the query's nodes over their mean.

| Set-up | Expression | Nodes used | Wait over uniform | Busiest node: readings (worst run) | CPU time (uniform input) |
|---|---|---|---|---|---|
| `vm-16` | Cheap | 16 | 0.98 | 1.19 (1.20) | 1.64 (1.85) |
| `vm-16` | Costly | 16 | 1.09 | 1.18 (1.19) | 1.41 (1.35) |
| `hosts-200` | Cheap | 100 | 1.04 | 1.18 (1.18) | 2.56 (2.42) |
| `hosts-200` | Costly | 100 | 0.89 | 1.22 (1.24) | 1.74 (1.48) |
| `local-16` | Cheap | 16 | 0.95 | 1.21 (1.26) | 1.72 (1.81) |
| `local-16` | Costly | 16 | 0.93 | 1.42 (1.75) | 1.10 (1.10) |

No row is under 1.25 in both readings and CPU time. CPU time is about as uneven without skew, and a faster node
[may take more readings](load-limit.md) if that shortens the wait by 5%. Forced onto all 200 nodes, the sweep's hot queries have
1.18 to 1.39 in readings.

| Other imbalance, with the costly expression | Wait over uniform |
|---|---|
| Nine tenths of the readings in one cell | 0.91 on `vm-16`, 0.74 on `hosts-200` |
| A `where` that leaves a quarter of the box | 0.35 and 0.38 |
| One node of `local-8` paused for 4/5 of the time | 1.07; 1.80 without stealing |

### Large outputs

Single runs under `auto`, with the same values as under `partitioned`. No node was lost.

| Case | `hosts-200` | `vm-16` |
|---|---|---|
| A result of 1.25 GB | 8.6 s, of which the engine 3.4 s; 20 MB per node | 5.3 s, of which 2.9 s; 104 MB |
| Twelve accumulators of 190 MB at once, slowest | 22.3 s; at most 10 MB per node and query | 19.0 s, some after queueing; 29 MB |
| Greatest peak resident memory of a compute node afterwards (target 456 MiB) | 453 MiB | 432 MiB |

Storage nodes peaked at 94 MiB. A longer series on `vm-16`, with ingest and dense replicas and an earlier build, took 5 of the 16 nodes
over the target, to at most 463 MiB.

## Again with regions

`83640a7` on `vm-16`, with a new seed, 105, and nothing tuned afterwards; `git show 846ce79:docs/strategies.md` has the tables. The two columns are from different sets of machines.

| `auto` | By slices | With regions |
|---|---|---|
| Held out: geometric mean, worst, error of the prediction | 1.00, 1.15, 7 to 10% | 1.04, 1.14, 13% |
| Sweep | 1.02, 1.12, 30% | 1.07, 1.18, 9% |
| Hot spot over uniform: cheap, costly | 0.98, 1.09 | 1.07, 1.00 |

- **The fear was that T5 would fail by design,** since `auto` keeps regions until slices score 1.5 times better. It did not: storage bounds all strategies alike, and
  `replicated` merges only a third of the accumulator for compact tiles, and 0.8 of it for scattered points.
- **Part of the 7% is noise.** The best of four medians is biased low. In the worst case, the hot spot at 0.8 MB, `auto` took 1.32 s and forced `replicated`,
  with the same placement on the same 16 nodes, 1.14 s.
- **Scattered points no longer separate the strategies.** At 0.8 MB `partitioned` shuffles 11 MB for 67 million readings. The rule "replicated wins if N r > P A" is thus not tested by this dataset any more.
- **The study found a regression.** That build had just cut the accumulator memory to 168 MiB, and refused forced `replicated` at 190 MB. So these runs use 175 MB;
  190 MB is accepted again, and remains the script's size.

## Again with tile units

`0c72e0a8` and `1c0adb53`, on 16 nodes of one quiet machine, with seed 107; [docs/strategies.md](../docs/strategies.md#measurements) has the tables.
Held out: 0.95, 1.02 at worst, and an error of 16%. The sweep, which now has a dataset of large tiles: 1.01, 1.13 and 16%.

- **A loaded machine cannot judge this.** With a load of over 100 on 32 cores, 8 nodes and seed 106, the figures were 0.99, 1.44 and 27%, and for the sweep 1.11, 1.79 and 38%.
  In the held-out set's worst case, `auto` and `replicated` took 58 and 50 ms in the engine, and the rest was the client. The sweep's worst, scattered points at 190 MB,
  stayed with regions there; on the quiet machine `auto` beat every forced strategy in that case.
- **A lower preference for regions,** 1.15 instead of 1.5, gave 0.97 and 1.03 on the five cases of 190 MB, against 0.99 and 1.04. That is within the noise, and such plans share no reads, so it was dropped.
- A one-off summary of the held-out runs read the cases `107.1` and `107.10` as one number, and pooled them.
