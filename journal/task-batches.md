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
