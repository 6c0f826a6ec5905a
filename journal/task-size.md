# The size of a task

## Problem

After the kernels and [shared scans](shared-scans.md), more than half of a round of the 12 public queries was outside the workers. The
profile of those threads was flat: no method had 3%. The code runs once per message, after a worker has emptied the core's caches.

## Experiment

Two clusters ran side by side on the same 8 vCPUs of a busy machine, one round each. One had its limits on task size lifted.

| Tasks in a round | Bytes read | Compute nodes' I/O and event loop, and storage nodes |
|---|---|---|
| About 4,200 | 7.8 GB | 19.7 core-s |
| About 990 | 8.5 GB (less was shared) | 14.3 core-s |

So a task costs about 1.7 ms, as much as scanning 400,000 readings. The planner's rule, which balances that cost against the tail of
a query, gave tasks of 0.5 to 2 million readings.

## Decision

- A task grows up to threefold while each core still gets 10, so that small queries and the balance of skewed ones are unchanged.
- The limit of 2 million readings came from the holder's buffers, which must have room for a task's rows. A task of few blocks combines
  its rows, so a task may now exceed either the rows or the blocks that fit, but not both. Only a [tile unit](tile-units.md) may exceed both.
- The input of four tasks per core must still fit in the node's pool. At 1 GiB and 2 cores, that is what limits most of the public queries.

A round now has about 3,000 tasks, which run as about 1,900 jobs. The gain by itself was within the noise of single runs on a busy machine
(from 17.8 and 18.3 to 15.9 core-seconds outside the workers, with the cores per node changed too).

## Large results

A slice waits for every task that touches it. With about 11 wide tasks per core, half of a large result's bytes were listed in the last quarter
of the query, so the download hardly overlapped. In several passes the bytes came evenly, but in slices of 4 MiB of state, which for a median is
130 KB of pack; with 10,250 of them the client took 15 core-seconds. These were measured on 846ce79, on nodes of 5 GiB:

| Change | Gain by itself |
|---|---|
| A task per 16 MiB of state, up to 48 per core | With four times the tasks, a quarter of the bytes were listed at 0.41 to 0.57 of the engine's time, instead of 0.48 to 0.72 |
| Slices of up to 16 MiB, while each core has 64 and the finish pool holds 3 per core | With 2 workers a node, a mean has 550 slices; with 5 and the old limit it had 1,538. Not timed apart |
| A report whenever 16 MiB of packs are unreported | Not timed apart |

## Larger still

With the buffers doubled, one cluster changed its limits between rounds, three rounds each. Core-seconds of the event loop, the I/O threads
and the storage nodes:

| Tasks in a round | 2,900 | 1,660 | 960 |
|---|---|---|---|
| Core-seconds | 13.7, 13.0, 11.9 | 11.5, 10.8, 12.1 | 11.2, 10.1, 11.7 |

That is 3 to 5% of a round. It would take a quarter of a 1 GiB node's memory for accumulators, and leave each core 2 to 4 tasks to balance, so the
limits stayed. Neither the workers' priority nor `SCHED_BATCH`, which should have let messages accumulate, changed the total.
