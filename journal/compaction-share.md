# Compaction's minimum share

## Problem

With 12 query clients and random faults, [no batch was swapped until the faults had ended](promise-audit.md#finding-compaction-starves-under-faults-and-query-load).
The audit suspected the limit of one task with a pause of 1 s. Temporary log lines for each task and each wait for memory showed otherwise.

| `tests/faults/run random`, on 4 busy cores | Seed 6101, 60 s | Seed 6201, `--dataset large`, 100 s |
|---|---|---|
| A build task that has its memory | 0.2 to 0.6 s | 0.7 to 2.3 s |
| A build task that waits for it | 1.3 to 7.7 s | 1.2 to 24 s |
| The longest wait of one step | 9 s | 21 s |
| Time between leaders | 6 to 20 s | 8 to 50 s |

**A task waited for a query's end up to three times:** for its reads (1 MB), for its first segment (4.3 MB) and for a second segment beside that. It then returned
the loan, and the pause moved the next task to another node, which waited again. The pause cost no time by itself, since another node was always free. Four to eight such
tasks in sequence outlasted every leader.

## Options

| Option | Verdict |
|---|---|
| All tasks of a batch at once, so that their waits overlap | Not built. It takes memory on every node just when queries lack it |
| A batch that survives its leader | Not built. It needs a stored job and stored outputs, and leaves the waits |
| Memory set aside on each node | Rejected [before](compaction-by-default.md): it costs queries even without a backlog |
| **Retain one step's memory from task to task, and send the next task there** | Chosen |

The share is one step at a time on a quarter of the nodes. A second step used to claim memory too; it now runs only in memory that is free, so the most that
compaction withholds from queries on a node has halved. A node retains the loan only if the lender has refused it bytes, and for 10 s, so that the next leader finds it.
The leader sees loans in the heartbeats, so no message has changed. The pause remains for the case that needs it: a query or plan that has no room beside the loans.

## Results

Single runs on 4 cores of a machine with a load of 60 to 170, so the waits of queries compare only roughly. Before the change, no run had a swap under faults.

| `random` | Compactions that ended | Violations |
|---|---|---|
| Seed 6101, 60 s | 3, the first after 44 s | None |
| Seed 6201, large, 100 s | 3, the first after 68 s | None. 69 results with a p95 of 46 s; before, 57 and 48 s |
| Seed 6201, large, 270 s, at a load of 170 | 9 | Queries waited over 180 s. The injector also destroyed both copies of a tile, which is fixed |
| The same, at about 150 | 13 | None |
| Seed 6205, TLS and 3 replicas, 240 s, at about 160 | The first after 220 s | That compaction exceeded 180 s |
| The same, at about 150 | 6 | One query waited over 180 s |

The last four runs completed about half as many queries as those of the audit. A batch then took 14 to 30 s, and a leader lasted 14 s on average. They were not repeated on an idle machine,
so it is not shown that the long waits come from the lack of CPU alone. The `random` runs now continue their faults until a compaction has ended.

## A lost segment held the space

If a new segment and one of its inputs are both lost, the other inputs are kept, and count against the space limit. With little spare space, a requested compaction then waited without end
(seed 70 of the simulation). It now fails with `data_unavailable`. Ignoring those inputs instead would lift the limit, since later swaps are released only after that one.

## A tile that no node can hold

A batch that failed with `too_large` halved the limit of all batches. A tile of many variables and few bytes stayed in a batch with others through seven halvings,
after which the request failed. The failed batch is now bisected instead, which leaves half of the files in one batch, a quarter in the next, and so on. A file that fails
alone is skipped until a larger node joins or the leader changes. A task that is too large goes only to a larger node, and otherwise fails at once instead of after five attempts.

Having the task name the file was not built. Two files can also be too large only together, which bisection covers.

## Space

The limit of 10% counted a batch's inputs, but segments without transcoding are 1.7% larger, which gave a peak of 1.107. The limit is now 7.5%. With 120 generated swaths
(622 MB on 3 nodes, segments of 4 MiB, `compaction_spare_bytes=0`), the files peaked at 1.089 times their size at feature level 3, and at 1.067 with transcoding. Each is one run, sampled every 20 ms.
