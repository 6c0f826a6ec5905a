# No warm-up in a small local cluster

## Problem

`kelvin cluster start` took 21 s with its defaults, and 65 of its 86 CPU-seconds were the two compute nodes' [warm-up](../../query-warm-up.md). That was tuned on
40 nodes, whose first minute of queries is the benchmark. The cost showed in CI, which starts about 150 such clusters. The question was whether a user who starts
the default cluster ever gains those 16 s back.

## Measurement

A new default cluster, `kelvin generate`, and rounds of the 12 public queries, one at a time through the command line, with `"cache": false`. The two settings
alternated three times on 6 cores of a shared 32-vCPU AMD EPYC. CPU-seconds are of all nodes. Other processes took those cores during several runs, so the
seconds are the least of the three, and the CPU-seconds their range.

| Step | Warm-up: seconds | CPU | None: seconds | CPU |
|---|---|---|---|---|
| Start | 20.8 | 86 to 100 | 4.8 | 20 to 21 |
| **24 tiles of 128 × 128:** ingest | 2.7 | 2 to 3 | 4.6 | 13 to 18 |
| The first query | 0.4 | 1 | 1.3 | 4 to 5 |
| The other 11 | 2.3 | 2 to 3 | 3.4 | 7 to 8 |
| **320 tiles of 512 × 512:** ingest | 8.8 | 17 to 18 | 12.2 | 38 to 44 |
| The first query | 0.7 | 2 | 2.3 | 10 to 11 |
| The other 11 | 4.3 | 9 | 6.8 | 22 to 29 |
| Round 2 | 4.4 | 7 to 8 | 4.7 | 9 to 10 |
| Round 4 | 4.2 | 7 | 4.2 | 7 |

Without the warm-up, the first grid of the small dataset is on disk after 11 s instead of 24, and that of the large one after 19 s instead of 30. Both are as fast
from the fourth round on, when the cluster without it is still 8 s ahead.

## Options

| Option | Verdict |
|---|---|
| Warm up in the background | Not built. It suits a user who pauses after the start, but a script's ingest would compete with it for the compiler |
| Only the kernels' warm-up | Not measured. It is 16 of a node's 25 CPU-seconds |
| None for up to two compute nodes (chosen) | Ahead at every step of both runs |

**This is a trade-off.** A user who starts the cluster and returns later waits 1 to 2 s longer for the first query, and about 8 s longer in all. `--set node.warmup_seconds=60`
restores the warm-up, as the benchmarks do. Larger local clusters and `kelvin node` are unchanged.
