# The memory of accumulators and results

## Problem

In a round of the 12 public queries, the compute nodes' collectors took 1.3 to 2 core-seconds, nearly all in young collections. The
accumulators, about 650 MB before replication, live for a whole query. Each array is therefore copied out of the 32 MiB young generation,
and then fills the old one until a full collection.

Figures are core-seconds per round from async-profiler, with 8 compute nodes on 4 of 32 vCPUs of a shared AMD EPYC, one round each unless
noted. Other load changes them by up to 40%.

## Options

| Option | Verdict |
|---|---|
| Allocate large arrays in the old generation (`PretenureSizeThreshold`) | Not built. The short-lived buffers of results have the same sizes, and would force full collections |
| Accumulators outside the heap | Not built. Every kernel would need memory segments, and the budget would be split between two fixed regions |
| A pool with strong references | Not built. It would have to be charged to the budget, and give memory back under pressure |
| A pool with weak references (chosen) | Young collections leave an old array alone, so it stays reusable. A full collection empties the pool, which therefore costs no memory |

## Measurements

| Step | Collector | Allocated per node | Young collections per node |
|---|---|---|---|
| Before | 1.3 | not measured | not measured |
| Accumulator arrays reused; the chunk encoder's buffers reused | 0.7 | 375 MB | 15 |
| The dense buffers of `finish` reused too | 0.5 (0.47 to 0.83 in four profiles) | 199 MB | 7 |

The last row also has larger tasks, which allocate less.

What remains is mostly not arrays: of 0.47, copying bytes is 0.04. The rest is tracing and copying small objects, which are the
plans, indexes and queued tasks. A larger young generation would copy them less often, but takes its space from the accumulators' budget.

## Safety

A stale reference to a reused array would corrupt another query silently. A partial is closed only when no job reads or writes it, and a
closed partial refuses every call. Closing twice releases the arrays once.
