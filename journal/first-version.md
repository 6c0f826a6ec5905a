# The first complete version against release 0.2.0

The runs in which commit eb07328 (`baseline`) alternated with its successors, and other runs that later ones have replaced.

## The 12 public queries

Commit `544e9c4`, on 16 of the 32 vCPUs of an otherwise idle AMD EPYC virtual machine with 128 GiB and no AVX-512, clients included: 3
coordinators, 4 storage nodes and 8 compute nodes of 1 GiB, with a warm page cache. The dataset `swath` has 1.17 billion readings, and the
queries select 4.5 billion.
`PEERS` is the directory of the external peer benchmark, which has the generator, the queries and the peers' scripts; Spark needs Java 17.

```sh
export PYTHONPATH=$PEERS/reference SPARK_LOCAL_IP=127.0.0.1
python $PEERS/reference/generate_swaths.py GRANULES
taskset -c 0-15 python $PEERS/peers/prepare.py GRANULES PREPARED --core-count 16
taskset -c 0-15 python $PEERS/peers/benchmark.py duckdb PREPARED OUTPUT $PEERS/workloads/*.json \
    --core-count 16 --memory-gb 48 --warmup $PEERS/workloads/1[12]-*.json    # or spark, dask-numpy
python benchmarks/peer_setup.py GRANULES WORK $PEERS/workloads/*.json        # KELVIN_EXECUTABLE selects another version
```

**All 12 at once, Kelvin is 7.4 times as fast as DuckDB by the medians of all runs, which misses the target of 10.** `baseline`, DuckDB and
Kelvin alternated three times. Each time, Kelvin's nodes were started anew, and ran five rounds before the three that count. Semicolons
separate the starts.

The machine's host is shared, and the timings vary widely: `baseline` took 4.8 to 8.3 s for the same work. With each start's median against
the DuckDB run before it, the ratios are 5.8, 5.1 and 8.1.

| All at once | Median, s | All runs, s | DuckDB's time over this |
|---|---|---|---|
| Kelvin, `auto` | 3.27 | 4.15, 4.21, 3.01; 4.16, 4.26, 2.97; 3.13, 2.58, 3.27 | 7.4 |
| `baseline` | 7.59 | 7.59, 7.64, 7.45; 8.30, 7.77, 6.78; 7.82, 6.04, 4.82 | 3.2 |
| DuckDB 1.5.1 | 24.3 | 24.3; 21.4; 25.3 | 1 |
| Dask 2026.8 with NumPy | 44.6 | 46.8, 42.4 | 0.5 |
| Spark 4.1.2 | 45.0 | 49.6, 40.4 | 0.5 |
| Kelvin, `replicated` | 2.69 | 2.59, 3.35, 2.69 | 9.0 |
| Kelvin, `partitioned` | 4.37 | 4.37, 3.29, 5.97 | 5.6 |
| Kelvin, `hybrid` | 5.31 | 5.31, 5.13, 5.34 | 4.6 |
| Kelvin, `replicated` without shared scans (step `unshared`) | 4.75 | 4.95, 4.54, 4.75 | 5.1 |
| Kelvin, `"cache": true` | 2.60 | 2.60, 3.10, 2.55 | 9.4 |

The last five rows ran in that order after a separate start, without alternating, so their differences include the machine's variation.
[Shared scans](shared-scans.md) reduce what `replicated` reads from 10.2 to 7.8 GB. `auto` reads 7.8 GB too, `partitioned` and
`hybrid` 10.2 GB, and `baseline` 19.2 GB.

| The median `auto` round of each start | First start | Second | Third |
|---|---|---|---|
| Wait, s | 4.15 | 4.16 | 3.13 |
| The engine's share, s | 4.05 | 4.05 | 3.04 |
| CPU of the compute nodes (of their workers), s | 53 (35) | 53 (35) | 39 (26) |
| CPU of storage nodes, clients and coordinators, s | 4.5, 3.1, 1.2 | 4.3, 3.2, 1.2 | 3.4, 2.3, 0.8 |
| Utilization of the 16 cores, which are the limit | 93% | 93% | 91% |

| The first five rounds, s | First start | Second | Third |
|---|---|---|---|
| Kelvin | 8.1, 4.6, 4.7, 4.3, 4.2 | 8.5, 4.6, 4.6, 4.2, 4.4 | 8.6, 4.8, 4.4, 3.2, 2.5 |
| `baseline` | 23.9, 6.1, 5.9, 5.7, 8.6 | 15.3, 7.6, 6.8, 8.4, 7.6 | 14.5, 9.0, 9.6, 8.8, 8.3 |

## Ingest

The first step of `benchmarks/peer_setup.py`, in [the same run](#the-12-public-queries): 4,476 NetCDF files (13 GB, on tmpfs) into a new
cluster, validated, with two replicas synced to one virtual disk. The target is 3 times the speed of the peers' conversion to Parquet,
which syncs nothing. **One of two runs meets it, and both meet the size limit.** In the order in which they ran:

| Run | Seconds | Parquet's time over this | CPU, s: client, compute, storage, coordinators | A replica over the NetCDF size (limit 0.9) |
|---|---|---|---|---|
| Parquet, by `prepare.py` | 114.1 | 1 | | |
| `baseline` | 52.7 | 2.2 | 238, 206, 60, 56 | 0.850 |
| Kelvin | 40.5 | 2.8 | 191, 141, 134, 30 | 0.888 |
| Kelvin, after the Parquet and `baseline`'s data were deleted | 32.1 | 3.6 | 185, 117, 63, 24 | 0.888 |

Parquet's time is the one that `prepare.py` prints. Its whole process took 122.8 s, against which Kelvin's ratios are 3.0 and 3.8. Kelvin's
runs kept the cores 77% and 76% busy. [The journal](ingest-speed.md) has the profile.

## Day mix

`benchmarks/day_mix.py` runs 200 seeded queries of six users, with Zipf-distributed regions, log-uniform output sizes and all operators,
while 2 tiles a second are ingested. Every result must have the values of the same query run alone on the same snapshot. With `--endpoint` it
uses a remote cluster. Size classes are thirds by output size; *download* is the part of a wait after the query has succeeded.

```sh
benchmarks/day_mix.py DIR --endpoint URLS --day-count 10 --tile-size 256 --output-scale 0.1   # --kelvin PATH for another version
```

The figures are for commit 967a8cc, with outputs of 0.08 to 125 MB and 9.1 GB read per run. Each node has its own virtual machine: 3
coordinators and 4 storage nodes with 1 core, 8 compute nodes with 2 cores and a budget of 1 GiB, and a client with 4 cores. Traffic goes
through tunnels that use those cores, and saturate the storage machines. Each cell has three runs, alternating with `baseline`. No query failed.

| 12 in flight, seconds | p95 wait | Engine | Download | Small | Medium | Large | Queries per second |
|---|---|---|---|---|---|---|---|
| `baseline` | 4.22, 4.11, 4.42 | 4.21, 4.11, 4.41 | 0.04, 0.04, 0.04 | 3.00, 2.52, 3.30 | 3.58, 4.29, 3.28 | 6.49, 6.22, 5.51 | 6.9, 7.2, 7.4 |
| Current | 2.40, 2.33, 2.46 | 2.39, 1.99, 2.44 | 0.34, 0.58, 0.30 | 0.85, 0.94, 0.79 | 1.24, 1.43, 1.27 | 3.37, 4.38, 6.49 | 12.3, 12.5, 12.3 |
| `baseline`, a compute node killed | 3.53, 6.83, 5.20 | 3.53, 6.82, 5.20 | 0.04, 0.05, 0.04 | 1.96, 3.65, 2.83 | 3.19, 7.41, 5.26 | 4.05, 8.46, 7.89 | 7.7, 6.3, 6.6 |
| Current, a compute node killed | 2.49, 2.96, 2.78 | 2.44, 2.86, 2.77 | 0.25, 0.45, 0.44 | 1.01, 1.18, 0.80 | 1.45, 2.69, 2.04 | 3.19, 6.42, 3.58 | 12.6, 11.8, 11.8 |

The node is killed after about a third of the run, when 7 to 11 queries use it.

## Replaced runs at scale

Another set of machines, with a slightly earlier build, gave 347 and 2,142 in its last rounds, which is 77%. Release 0.1.0 gave 3,113 on
166 + 831 machines, 22% of linear; that size has not been run since. Neither has 40 + 200 since the read windows were made smaller and
reads were hedged. With those changes, a third set of 5 + 25 machines gave 273 to 316, and 279 to 346 with the earlier window sizes.

The driver was replaced five times in the run on 200 nodes, which was made before it [batched its releases](bugs/bug-K37-dense-replicas.md).

A longer series on `vm-16`, with ingest and dense replicas and an earlier build, took 5 of the 16 nodes
over the target, to at most 463 MiB.

Slowdowns in the open loop, for the smallest third and for all: 3.3 and 4.2 with storage links of 400 Mbit/s (the best of three tuning runs); 6.4, 5.2, 10.1
and 6.0, 5.2, 9.5 with 3 + 2 + 3 nodes and the client on 6 cores (d3e6b7c).
