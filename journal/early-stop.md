# Stopping early for the latest reading

## Problem

"The latest clear pixel" is `best` with the score `time`. The newest scenes decide nearly every cell, but the query read its whole time range.

## Design

The driver queues such a query's tasks newest first. That changes only the order of dispatch, so tasks and plan hashes stay as they are. When a task has its
indexes, the executor looks up each chunk's cells in its own partials, and drops the chunk if every one has a strictly later reading.

It needs no coordination and no recovery. The later reading belongs to the query even if its partial is then lost, since its own task runs again. A cell's
latest readings are never dropped, so the result cannot depend on which other chunks were. Equal times are never dropped, because `values` breaks their ties.

| Not built | Why |
|---|---|
| A table of each cell's latest time beside the partials | It would let a node skip for remote holders too, but needs its own memory, up to half as much as the accumulators |
| Reading a task in waves, newest chunks first | Each wave costs a disk request per column |
| The driver drops whole tasks | It would need every cell's time |
| Other scores, by each chunk's range | They give no order in which the winners come first |

## Result

Four compute nodes of one core and 128 MiB on a busy machine, with data from `kelvin generate`. Millions of readings scanned, one run each; the bytes read are
proportional. All results of a row had the same values.

| Data and grid | Without | `replicated` | `hybrid` | `partitioned` |
|---|---|---|---|---|
| 400 tiles of random points in one box, 0.1° | 104.9 | 3.2 | 58.6 | 80.4 |
| 600 images of one box, 0.1°, `quality >= 3` | 157.3 | 29.5 | 87.3 | 120.0 |
| 6 days of swaths, the globe at 1° | 113.2 | 63.1 | 65.6 | 63.9 |
| Those, `quality >= 3` | 113.2 | 84.1 | 75.2 | 76.7 |

`auto` chose `replicated` each time. The runs were too short and noisy to compare waits.

## Limits

- A node knows only the cells that it holds, so a chunk that reaches another holder's slice is read. Spilled blocks are ignored too.
- The tasks that a node runs at once cannot profit from each other, so a query of a few tasks per node gains nothing. No query among the first 60 of the cold day's seed 1 qualifies.
- A query of several [windows](plan-windows.md) is newest first within each.
- Every index is still read, and the cost model predicts a full scan.
