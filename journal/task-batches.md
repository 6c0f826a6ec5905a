# Dispatching tasks in batches

## The problem

On 1,000 machines, 11 of 12 queries ended within 34 s, and the one with 106,000 tasks took 55 s: its driver handled about 1,900 tasks a
second. On 240 machines the same query ran alone for the last 9 of 27 s, with the storage machines at less than half of their load.

The first guess was the driver's bookkeeping, some of which is linear in the nodes. It was wrong. With stub executors
(`LargeCatalogBenchmark`, 831 nodes), dispatch and coverage took about 35 µs a task, or 7% of the 530 µs that a task had. The rest is
messages: each task cost a request and a response, and a message costs these machines 0.3 to 0.5 ms ([liveness](liveness.md#cost)).

## Options

| Option | Verdict |
|---|---|
| Drivers of drivers | Not built: every task would still cost messages, and fencing would get a second level |
| Delay each report by a fixed time | Not built: it lengthens every short query |
| Larger tasks | Done separately ([task size](task-size.md)); buffers limit it |
| **Windows that grow with the queue, and reports only when a node runs short** | Chosen |

A node's window gains a quarter of its share of the queued tasks, at most 16 per core. The node holds its reports while it has enough
unfinished tasks to fill its slots, unless one has failed or a slice has finished. The batches shrink as the queue empties, so the last
tasks are dispatched and stolen one by one as before, and a short query never has a batch.

The driver also attached its statistics, which have an entry per node, to every report of finished slices. They now go once per period.

## Result

On 40 storage and 200 compute machines, in the third round of 12 queries, the tail with idle storage fell from 9 s to 2 s, and the round
from 27.6 to 20.8 s. The storage machines' rate before the tail was the same in both, about 133 MB/s each. The newer build also had shared
scans and late binding of replicas, so the batches were not measured entirely by themselves; it read 2% fewer bytes.

## Fewer messages under load

A round of the 12 public queries had 17,000 calls, each of which costs about 0.5 ms over all threads. Of 9,350 reads, 4,200 fetched only indexes, about four each.
There were 4,360 exchanges with drivers for 2,900 tasks: with 12 queries on a node, a session rarely has enough tasks to fill every slot, so it reported each at once.

Variants alternated round by round in one cluster on 8 of 32 vCPUs of a busy AMD EPYC. The figures are means of four rounds, in core-seconds, and each row
includes those above it. The host's speed drifts, so the last column is the best guide.

| Change | Calls saved | Event loops, network threads and storage | Workers | Ratio |
|---|---|---|---|---|
| Before | | 13.6 | 21.5 | 0.633 |
| A session holds its reports while its tasks wait behind other queries | 670 | 13.0 | 21.2 | 0.611 |
| The indexes of a session's waiting tasks are prefetched together | 1,850 | 12.9 | 22.5 | 0.574 |
| Not kept: finished slices are held too | | 12.7 | 22.1 | 0.575 |

The prefetch first started only when a job did. Its test showed that the next job then read an index that was already on its way, so it also starts when tasks arrive.

The same method for the path of results, while the host was slower; all threads but the workers:

| Change | Sum | Clients | Coordinators | Workers |
|---|---|---|---|---|
| Before | 24.7 | 3.45 | 1.74 | 25.4 |
| The driver reports slices once they are as many as the unfinished ones, not a third | 23.9 | 3.17 | 1.59 | 25.2 |
| 4 slices and 2 blocks per node, not 8 and 4, unless the strategy is forced to few holders | 23.6 | 3.00 | 1.57 | 25.3 |
| Not kept: 2 slices per node, of up to 8 MiB, fetched 2 MiB at a time | 23.0 | 2.93 | 1.50 | 25.8 |

The last row would leave little room to balance the homes of a plan without replicas.
