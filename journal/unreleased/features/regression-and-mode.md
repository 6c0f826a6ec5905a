# Regressions and modes

## Regression

A trend that was assembled from five means was off by up to 8.8 K a year when one of them lacked a filter. `regression` filters both inputs by one condition, and reuses the
exact accumulators of counts, sums and products. Each cell's slope, intercept and r² are quotients of big integers, rounded once. Floating-point formulas
cancel badly here, since `time` is about 1.8e9 and its spread can be hours. There is no fast estimate as for variances; the finish has not been the cost.

## Mode

| Option | Outcome |
|---|---|
| Counters per cell and value | Not built: a further kind of variable state, with its own spill and merge |
| The values of percentiles, in one pass per full table | An earlier attempt: quadratic in the distinct values |
| **The values of percentiles, with a hash table whose overflow is partitioned 16 ways** | Each level reads the rows once. The partitions are stores that spill like the values |

252 million readings at 1° on 4 cores of a loaded machine, with 256 MiB, so the values spill; medians of three alternating runs (`benchmarks/grouped_queries.py`).

| Aggregate | Seconds | CPU-seconds |
|---|---|---|
| `mean` of `sst` | 0.45 | 1.6 |
| `regression` of `sst` on `time` | 1.7 | 6.2 |
| `mode` of `quality`, 6 classes | 2.9 | 8.2 |
| `median` of `sst` | 4.6 | 13.0 |
| `mode` of `sst` | 9.6 | 28.2 |

For a few known classes, a group axis with `count` keeps no values, and took 0.75 s with a mean.
