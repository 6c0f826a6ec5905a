# The strategy study, against the predictions

[The predictions](strategy-predictions.md) were written before the executor. Set-ups and commands are in
[docs/strategies.md](../docs/strategies.md). The datasets are small (100 to 270 million readings), so most queries take 0.2 to 3 s, and
latency weighs more than it would at full size.

## Dense replicas of a 190 MB accumulator

Replicated, uniform readings. "Textbook" has all five optimizations disabled. `vm-16`: mean of two runs.

| Enabled | `vm-16` wait | Merged | Peak per node | `vm-200` engine time | Merged | Peak per node |
|---|---|---|---|---|---|---|
| Textbook | 7.9 s | 3,114 MB | 200 MB | 50.6 s | 41,318 MB | 196 MB |
| Sparse replicas alone | 4.6 s | 962 MB | 200 MB | 6.9 s | 1,909 MB | 76 MB |
| Task locality alone | 6.6 s | 3,114 MB | 100 MB | Stopped after 77 s | 78,980 MB | 201 MB |
| Both | 1.6 s | 25 MB | 19 MB | | | |
| All five | 1.6 s | 37 MB | 22 MB | | | |

The textbook merge is (P - 1) A, with the padding of edge blocks. The 200-node figures are single runs, read from the queries' status;
the time on those machines ran out, so their results were not compared and they are not in the CSV. In the third, 38 nodes were
evicted, and their work was redone. The cause was not examined; probably 199 nodes fetching from each other at once starved the probes.

**Neither remedy does much without the other.** Stealing adds 12 MB of replicas, 6% of the accumulator, and changes no time here.

## Partitioning with a 30-fold hot spot

Partitioned, 12 MB, `local-200`. Waits are medians of three; the rest is from the last run.

| Enabled | Wait | Shuffled | Busiest holder over the mean | Busiest scanner over the mean |
|---|---|---|---|---|
| Textbook | 2.6 s | 1,205 MB | 12.5 | 1.0 |
| Equal-work slices alone | 2.7 s | 1,203 MB | 2.9 | 1.0 |
| Task locality alone | 1.8 s | 423 MB | 13.3 | 16.4 |
| Stealing alone | 2.6 s | 1,205 MB | 12.5 | 1.0 |
| Combining alone | 2.5 s | 691 MB | 11.1 | 1.0 |
| All five | 1.8 s | 51 MB | 4.6 | 1.5 |
| `auto` (another series) | 0.9 s | 2 MB | | 1.5 |

The imbalance and the traffic are reproduced; the predicted eightfold time is not. On one machine a swamped holder takes its idle
neighbours' CPU, and loopback has no link to fill. This table was not repeated on separate machines, where its times would mean something.

## The predictions

| | Prediction | Outcome |
|---|---|---|
| 1 | Uniform input, small accumulator: a tie within 10% | Right: 0.66 to 0.73 s at 0.8 MB on `vm-16` |
| 2 | A large accumulator: partitioned wins | Right for dense replicas (7.9 against 1.5 s). With the remedies it is a tie, 1.55 s each, and across the slow link replicated wins, 1.7 against 2.1 s |
| 3 | Skew: replicated wins, and the busiest holder has 13 times the mean | 12.5 times. With the remedies replicated leads partitioned by only 2 to 13% |
| 4 | A costly expression narrows every gap | Wrong: partitioned is 10 to 13% behind with it, and level without. The cause was not examined |
| 5 | The remedies cut the merge to 1 to 3 A, and bring the strategies within 20% | Too cautious: the merge is 0.2 A on 16 nodes, and 0.3 A on 50 |
| 5 | Scattered points: replicated wins if N r > P A, otherwise partitioned | Right at 0.8 MB (0.82 against 1.13 s). At 190 MB it is a tie, because replicas are sent without their empty cells |

Not predicted: for uniform and hot tiles, **the node count and fixed costs matter more than the strategy.** On `local-200`, `auto` takes
50 nodes and half the time of forced partitioned on 200.

Across the slow link, the default hybrid (3 groups, one of which straddles the link) was often the slowest: 3.6 s against 2.5 s with 2
groups, on scattered points at 190 MB. The model has no topology, and chose partitioned once where replicated was 20% faster.

Two tiles on at most four storage nodes showed nothing: with five storage nodes that is hardly concentrated. The model's handling of
placement has only a unit test. The sweep was not run on 200 nodes.

## Targets that stand

- **Busiest node on 200 nodes.** A node gets about 20 tasks, and two of them cannot be stolen. On separate machines the readings are
  within 1.16 of the mean, but CPU time is 2.3 times the mean, for uniform input too, so skew is not its cause. On one machine, with six
  nodes to a core, the readings are at 1.5 and the wait at 1.16.
- **A selective `where` with a cheap aggregate** leaves the busiest node at 2.8 to 4 times the mean. A likely cause: a task without readings
  still fetches its tile indexes, which here takes nearly as long as a scan, so nodes become idle late. With a costly expression it is 1.27
  in CPU time.
- Windows of 3 tasks per core left the busiest node at 1.15 to 1.3 in readings on 16 local nodes. They now shrink to 2 for the last tasks;
  later runs show 1.07 to 1.25, on twice the data, so the gain of that change alone is unknown.

## Found on the way

200 simultaneous uploaders crashed storage nodes: when a client hung up on a connection that was paused for lack of memory, Netty read
all its pending bytes anyway. Such a connection is now closed. That load also stalled ingest, with uploads timing out and being
repeated; 32 uploaders did not. The fix has a unit test, and has not been tried under that load.
