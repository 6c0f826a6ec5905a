# Recalling tasks from a busy node

## Problem

A node shares reads only among the tasks that it has, so beside 11 other queries it is sent all of its tasks at once. A sent task could not be stolen.
The 12 public queries then kept the cores 62% busy, against 94% at `d6359ce`: the node of the dense region had twice the work of the lightest.

## Options

| Option | Verdict |
|---|---|
| Without the cache, keep half of a node's remaining tasks at the driver (`8f2a370`) | 5.17 to 4.10 s in its own series. It did nothing for queries with the cache, which is the default, and read 1 GB more. Removed |
| Run second copies of waiting tasks | Not built. Both copies must go to the same partial, so the thief would shuffle |
| Recall when the victim's workers have been 80% busy for 200 ms | Too rare; see below |
| **Recall unless the victim's reads take over 50 ms** | Chosen |

Each response has the node's waiting tasks over all queries. Every 100 ms, a driver with empty queues pairs the busiest nodes with those that have run out of its
tasks and have under a quarter of the backlog. The victim gives back the last half of that query's waiting tasks, and reports each as never started.

The driver then frees the task's pairs, so that the thief accumulates into its own partials. It does so only if no pair of the task was ever given to a second
attempt, which might have applied it. Otherwise the bindings stay, and the thief sends its readings to their holders. [Exactly-once](exactly-once.md) is unchanged.

While storage was the bottleneck nothing was recalled, on the guess that the task would wait as long on any node. [That is wrong for disks](batch-order.md).

## Measurements

The 12 public queries at once, on the peer set-up with 14 cores of a loaded machine. The variants alternated within one running cluster; seconds of four rounds each.

| Variant | Rounds | Median | Utilization | GB from storage |
|---|---|---|---|---|
| No recall | 5.30, 5.61, 6.17, 6.07 | 5.84 | 66 to 84% | 6.5 to 7.0 |
| By the workers' utilization | 6.22, 5.06, 5.36, 5.52 | 5.44 | 75 to 90% | 7.0 to 7.1 |
| No recall, second series | 6.31, 6.27, 4.95, 6.43 | 6.29 | 65 to 82% | 6.8 to 6.9 |
| **By the reads' latency** | 4.84, 4.74, 4.40, 4.94 | 4.79 | 87 to 91% | 7.0 to 7.3 |
| That, from twice the thief's backlog | 4.77, 4.40, 4.86, 4.69 | 4.73 | 90 to 92% | 7.3 to 7.5 |
| That, with 6 slots per core instead of 3 | 4.58, 4.33, 5.11, 4.98 | 4.78 | 88 to 93% | 7.1 to 7.6 |

The last two are within the noise, and were dropped. Most of the remaining idle time is the 0.3 s in which the clients start.

The wrong guess was that a node with a backlog has busy workers. The last node's were busy for 45% of the time, and its jobs spent the rest between threads and
processes that competed for the cores.

Recall was not timed by itself on the archive day. The day's [figures](one-machine-cost.md#after-further-changes) include it with other changes.

The first draft of the directed scenario stalled the victim's workers, and 6 of 40 seeds had no recall. In the one that was traced, the other nodes were
still busy a second into the stall, so the victim was probably evicted first. The scenario now lets it advance slowly, and 100 seeds reach the path.
