# Earlier benchmark runs

The full tables behind [the benchmarks](../docs/benchmarks.md), which keep only the latest figure of each target. Runs that name no commit are of release 0.2.0.
[fix-costs.md](fix-costs.md) compares the releases.

## The 12 public queries

Commit `4acd3a73`, on 16 of the 32 vCPUs of an otherwise idle AMD EPYC virtual machine with 128 GiB and no AVX-512, clients included: 3
coordinators, 4 storage nodes and 8 compute nodes of 1 GiB, with a warm page cache. The dataset `swath` has 1.17 billion readings, and the
queries select 4.5 billion.
`PEERS` is the directory of the external peer benchmark, which has the peers' scripts; Spark needs Java 17. The granules and DuckDB's Parquet
files are on tmpfs, and Kelvin's data on a virtual disk.

```sh
export PYTHONPATH=$PEERS/reference SPARK_LOCAL_IP=127.0.0.1
python tests/workloads/generate_swaths.py GRANULES
taskset -c 0-15 python $PEERS/peers/prepare.py GRANULES PREPARED --core-count 16
python benchmarks/peer_setup.py GRANULES WORK tests/workloads/*.json --steps concurrent    # KELVIN_EXECUTABLE selects another version
taskset -c 0-15 python $PEERS/peers/benchmark.py duckdb PREPARED OUTPUT tests/workloads/*.json \
    --core-count 16 --memory-gb 48 --repeat-count 0 --warmup tests/workloads/1[12]-*.json  # or spark, dask-numpy
```

**All 12 at once, Kelvin is 7.2 times as fast as DuckDB 1.5.1, which misses the target of 10.** The medians of all runs are 3.18 s and 22.8 s.
The two alternated three times. Each time, a new cluster ingested the dataset, and ran five rounds before the three that count.

| | First cluster | Second | Third |
|---|---|---|---|
| Kelvin's first five rounds, s | 6.1, 3.6, 3.3, 3.3, 3.5 | 5.9, 3.7, 3.7, 3.2, 3.4 | 5.8, 3.6, 3.5, 3.2, 3.4 |
| **Kelvin's timed rounds, s** | 3.13, 3.27, 3.18 | 3.59, 3.58, 3.44 | 3.08, 3.01, 2.90 |
| **DuckDB, s** | 24.3 | 22.8 | 22.0 |
| DuckDB's time over the median round | 7.6 | 6.4 | 7.3 |
| Median round: the engine's share, s | 3.01 | 3.37 | 2.81 |
| CPU of the compute nodes (of their workers), s | 38 (26) | 44 (29) | 36 (24) |
| CPU of storage nodes, clients and coordinators, s | 3.5, 3.4, 1.1 | 3.8, 3.6, 1.2 | 3.2, 3.3, 1.1 |
| Utilization of the 16 cores, which are the limit | 91% | 91% | 91% |
| Peak resident memory of a compute node (limit 1,224), MiB | 1,209 | 1,207 | 1,209 |
| Of a storage node (limit 128), and of a coordinator, MiB | 91, 224 | 91, 241 | 90, 292 |

Every round had the same bits (digest `c13d96c14165e98d`), as did release 0.3.0 on the same granules. The reference was not run at this size.

### The present engine

`b13c865c` alternated with `4cb9b28` on the same type of machine, without compaction. All runs had the digest above. **The round is no slower, but queries 06 and 08
wait about twice as long within it.** DuckDB was not run beside them.

| | Median round of each run, s | CPU time per round, s | A new cluster's first round, s |
|---|---|---|---|
| `4cb9b28` | 3.61, 4.38, 3.52 | 52.4 | 6.76 |
| `b13c865c` | 3.52, 4.08, 3.35 | 47.4 | 5.19 |

### Strategies, other peers, and each query alone

These figures are of commit `544e9c4`, from another run on the same type of machine, in which DuckDB's median for all 12 at once was 24.3 s.
Omit `--steps` and `--repeat-count` to measure them.

| All at once | Median, s | All runs, s | DuckDB's time over this |
|---|---|---|---|
| Dask 2026.8 with NumPy | 44.6 | 46.8, 42.4 | 0.5 |
| Spark 4.1.2 | 45.0 | 49.6, 40.4 | 0.5 |
| Kelvin, `replicated` | 2.69 | 2.59, 3.35, 2.69 | 9.0 |
| Kelvin, `partitioned` | 4.37 | 4.37, 3.29, 5.97 | 5.6 |
| Kelvin, `hybrid` | 5.31 | 5.31, 5.13, 5.34 | 4.6 |
| Kelvin, `replicated` without shared scans (step `unshared`) | 4.75 | 4.95, 4.54, 4.75 | 5.1 |
| Kelvin, `"cache": true` | 2.60 | 2.60, 3.10, 2.55 | 9.4 |

Kelvin's rows ran in that order after one start, without alternating, so their differences include the machine's variation; `auto` took 2.58 to 4.26 s.
[Shared scans](shared-scans.md) reduce what `replicated` reads from 10.2 to 7.8 GB. `auto` reads 7.8 GB too, `partitioned` and
`hybrid` 10.2 GB.

**Alone, 8 of the 12 queries reach the target of 3 times DuckDB's speed through Python; 08, 09, 10 and 12 miss it.** Ratios are of medians.
DuckDB, the command line and Python ran one after another, Kelvin on a start of its own. Python's time ends with the arrays in memory;
DuckDB's includes writing Zarr, which is 0.01 to 0.23 s of it, and without which query 11 has a ratio of 2.8. Spark and Dask were not timed
alone; in the peer benchmark's own figures, DuckDB is the fastest on every query.

| Query | DuckDB, s | Python, s | Ratio | Command line, s | Its engine's share, s | Ratio |
|---|---|---|---|---|---|---|
| 01-global-coarse-mean | 3.26, 3.13, 2.76 | 0.84, 0.71, 0.84 | 3.7 | 1.11, 1.13, 1.03 | 1.01 | 2.8 |
| 02-global-fine-max | 5.12, 7.28, 6.99 | 0.90, 0.80, 0.80 | 8.7 | 1.09, 0.89, 0.96 | 0.86 | 7.3 |
| 03-global-sum | 2.58, 2.63, 2.61 | 0.65, 0.48, 0.50 | 5.2 | 0.62, 0.50, 0.49 | 0.41 | 5.2 |
| 04-global-histogram | 4.19, 4.41, 4.62 | 0.49, 0.48, 0.44 | 9.2 | 0.59, 0.50, 0.45 | 0.41 | 8.9 |
| 05-continental-best-pixel | 6.85, 6.87, 6.76 | 0.42, 0.43, 0.42 | 16.2 | 0.42, 0.42, 0.53 | 0.34 | 16.2 |
| 06-skewed-sum | 2.13, 1.93, 1.92 | 0.34, 0.34, 0.35 | 5.7 | 0.37, 0.39, 0.36 | 0.28 | 5.3 |
| 07-skewed-histogram | 1.89, 1.90, 1.84 | 0.31, 0.32, 0.30 | 6.1 | 0.29, 0.30, 0.30 | 0.22 | 6.4 |
| 08-pacific-daily-mean | 0.83, 0.85, 0.95 | 0.36, 0.47, 0.41 | 2.1 | 0.26, 0.25, 0.24 | 0.16 | 3.5 |
| 09-arctic-extremes | 0.76, 0.65, 0.59 | 0.37, 0.34, 0.32 | 1.9 | 0.24, 0.24, 0.26 | 0.17 | 2.7 |
| 10-costly-index | 1.52, 1.53, 1.57 | 0.66, 0.68, 0.65 | 2.3 | 0.55, 0.51, 0.57 | 0.49 | 2.8 |
| 11-hotspot-day | 0.254, 0.273, 0.275 | 0.086, 0.104, 0.088 | 3.1 | 0.114, 0.191, 0.120 | 0.05 | 2.3 |
| 12-small-region | 0.090, 0.096, 0.096 | 0.052, 0.047, 0.060 | 1.8 | 0.093, 0.112, 0.093 | 0.04 | 1.0 |

Every result of that run had the same bits, under every strategy (digest `2c18aa7543cbf329`), but the reference was not
run on that machine. On another machine, with granules generated there, the results match the reference in every cell and have the digest
`b0c29660d1c0f32d`. The likely cause is that the generator's output depends on the processor: with NumPy's AVX-512 kernels disabled, 5 of
700 granules differ, each in one value of `radiance`.

## Cost of each stage

Core-seconds for one round of the 12 public queries, which read 7.8 GB and select 4.5 billion readings. The shares are from
`perf record -e cpu-clock` with `jcmd PID Compiler.perfmap`, at commit a0104eb, with 4 compute nodes and all others on 8 vCPUs of a busy AMD
EPYC (Zen 5).

| Stage | Bound | Measured | The bound is |
|---|---|---|---|
| Storage nodes, network and checksum | 3.3 | 7.6 | A C program that sends as many bytes over loopback |
| Copy and open the columns | 0.8 | 2.7 | The bytes from memory, at an assumed 10 GB/s |
| Unpack bits | 0.5 | 1.7 | One pass over an estimated 9 billion values |
| Predictors | 0.5 | 2.5 | The same |
| Map to cells | 0.5 | 1.3 | Two passes per reading |
| Filter, and split by block | 0.7 | 2.1 | Three passes |
| Convert values, and expressions | 0.9 | 1.9 | Four passes |
| Accumulate, with routing and locks | 2.1 | 8.1 | A loop that only loads each reading's cell |
| Merge, encode, and the workers' other time | 0.3 | 2.0 | Encoding alone |
| Drivers, messages and coordinators | | 5.0 | |
| Compiler and collector | | 1.7 | |
| Store and download results; the 12 client processes | | 3.4 | |
| **Total** | **9.6** | **40.0** | |

A pass loads two vectors and stores one, and takes 0.05 ns per 32-bit value on an otherwise idle core. In one thread outside a cluster
(`io.kelvin.testing.KernelBenchmark`), the rows from opening to accumulating take 11.5 to 18 core-seconds, depending on the host's other
load. [The journal](float32-batches.md) has what was tried on them.

## Other data and queries

`benchmarks/slow_paths.py WORK_DIRECTORY --core-count 6`: 2 storage and 2 compute nodes on 6 vCPUs, through the command line, at commit `544e9c4`,
on the type of machine of [the 12 public queries](#the-12-public-queries). The query is a mean on 400 x 400 cells of 0.1° unless noted. The cost is all CPU
time of the compute nodes, compilation and transfer included, in the cheapest of 3 runs; the wait is the median. At the smaller size, fixed
costs and compilation dominate. The longest of all waits was 0.98 s, for `log(radiance)`.

| Data or query | 8.4 million readings: ns each | Wait, s | 84 million: ns each | Wait, s |
|---|---|---|---|---|
| Swath-like tiles of 512 x 512 (runs first, so includes the most compilation) | 71.5 | 0.28 | 7.7 | 0.38 |
| Scattered points | 40.5 | 0.24 | 7.3 | 0.24 |
| Regular grids | 29.8 | 0.20 | 6.3 | 0.19 |
| 2,048 or 20,480 tiles of 64 x 64 | 29.8 | 0.21 | 12.9 | 0.52 |
| 1 or 10 tiles of 2,896 x 2,896 | 20.3 | 0.18 | 6.6 | 0.21 |
| Another packing in every tile | 28.6 | 0.23 | 9.1 | 0.28 |
| Sum of float64 values from 1e-30 to 1e30 | 90.6 | 0.38 | 25.3 | 0.62 |
| A grid of 397 x 401 cells, which needs exact coordinates | 19.1 | 0.17 | 7.9 | 0.23 |
| One cell | 8.3 | 0.15 | 3.7 | 0.14 |
| 20 aggregates of 5 variables | 82.3 | 0.38 | 37.8 | 0.81 |
| Histogram of 500 bins, 0.5° | 15.5 | 0.15 | 7.0 | 0.22 |
| About 340 time steps, 0.5° | 22.6 | 0.17 | 7.2 | 0.22 |
| The same, of points | 52.5 | 0.23 | 8.0 | 0.28 |
| Variance | 22.6 | 0.15 | 11.2 | 0.28 |
| Median | 40.5 | 0.18 | 17.4 | 0.70 |
| Mean of `log(radiance)` | 44.1 | 0.17 | 32.4 | 0.63 |
| A mask of 1,000 vertices | 14.3 | 0.14 | 19.2 | 0.48 |

## Ingest

The first step of `benchmarks/peer_setup.py`, in [the same run](#the-12-public-queries): 4,476 NetCDF files (13 GB, on tmpfs) into a new
cluster, validated, with two replicas synced to one virtual disk. The target is 3 times the speed of the peers' conversion to Parquet,
which writes to tmpfs. **One of three runs meets it, and all meet the size limit.** In the order in which they ran:

| Run | Seconds | Parquet's time over this | CPU, s: client, compute, storage, coordinators | A replica over the NetCDF size (limit 0.9) |
|---|---|---|---|---|
| Parquet, as `prepare.py` prints it | 93.4 | 1 | | |
| Kelvin | 37.6 | 2.5 | 167, 114, 62, 25 | 0.888 |
| Kelvin | 39.7 | 2.4 | 176, 118, 66, 26 | 0.888 |
| Kelvin | 28.8 | 3.2 | 178, 121, 68, 28 | 0.888 |

Kelvin's runs kept the cores 61%, 61% and 86% busy. [The journal](ingest-speed.md) has the profile.

## Day mix

`benchmarks/day_mix.py` runs 200 seeded queries of six users, with Zipf-distributed regions, log-uniform output sizes and all operators,
while 2 tiles a second are ingested. Every result must have the values of the same query run alone on the same snapshot. With `--endpoint` it
uses a remote cluster. Size classes are thirds by output size; *download* is the part of a wait after the query has succeeded.

```sh
benchmarks/day_mix.py DIR --endpoint URLS --day-count 10 --tile-size 256 --output-scale 0.1   # --kelvin PATH for another version
```

The figures are for commit 967a8cc, with outputs of 0.08 to 125 MB and 9.1 GB read per run. Each node has its own virtual machine: 3
coordinators and 4 storage nodes with 1 core, 8 compute nodes with 2 cores and a budget of 1 GiB, and a client with 4 cores. Traffic goes
through tunnels that use those cores, and saturate the storage machines. Each cell has three runs. No query failed.

| 12 in flight, seconds | p95 wait | Engine | Download | Small | Medium | Large | Queries per second |
|---|---|---|---|---|---|---|---|
| Healthy | 2.40, 2.33, 2.46 | 2.39, 1.99, 2.44 | 0.34, 0.58, 0.30 | 0.85, 0.94, 0.79 | 1.24, 1.43, 1.27 | 3.37, 4.38, 6.49 | 12.3, 12.5, 12.3 |
| A compute node killed | 2.49, 2.96, 2.78 | 2.44, 2.86, 2.77 | 0.25, 0.45, 0.44 | 1.01, 1.18, 0.80 | 1.45, 2.69, 2.04 | 3.19, 6.42, 3.58 | 12.6, 11.8, 11.8 |

The node is killed after about a third of the run, when 7 to 11 queries use it.

In the open loop, at 80% of that throughput, the target is a p95 of (wait / the same query's wait alone) of at most 3 for the smallest third
and 10 overall. **The smallest third misses it**; [the journal](scheduling.md) has the causes.

| Set-up | Smallest third | All | Burst of 50 |
|---|---|---|---|
| As above | 6.0, 4.5, 4.4 | 4.6, 4.2, 3.6 | Complete in 3.8 s, without a failure |

## Recovery

T7 allows 1.15 times the healthy wait plus 3 s. **With a compute node failing, 383 of 396 waits were within it**, in 33 faults after the
[last change to failure detection](recovery-time.md). Ten exceeded it by at most 1.04 s, and three of queries under 30 s by up to
3.0 s. The tables below cover every role, and are of release 0.1.0: 606 of 612 waits were within the limit, and the others at most 0.45 s over.

```sh
benchmarks/recovery.py >recovery.jsonl && benchmarks/recovery.py --summarize recovery.jsonl
```

Twelve queries of equal cost, three per strategy, run at once over 75 million readings with a costly `where`. Halfway, one node is
killed, paused or cut off until they end. A cluster has 3 coordinators, 4 storage nodes and 8 compute nodes, each of the last on its own
core. The figures are from 51 faults on six such clusters, each on an 8-vCPU AMD EPYC virtual machine. Healthy waits were 27 to 41 s.

Each cell is the median and the worst ratio to the mean of the healthy runs before and after, with waits paired by rank. `driver` is a
query whose driver was on the failed compute node, and `compute` any other query in those runs. "Redone" is the median extra CPU time
of all compute nodes.

| Role | Fault | auto | replicated | partitioned | hybrid | Within target | Redone |
|---|---|---|---|---|---|---|---|
| compute | cut | 1.07 / 1.25 | 1.08 / 1.28 | 1.06 / 1.24 | 1.07 / 1.24 | 107 of 111 | 4.6% |
| compute | kill | 1.05 / 1.19 | 1.04 / 1.20 | 1.05 / 1.19 | 1.10 / 1.19 | 112 of 112 | 2.0% |
| compute | pause | 1.08 / 1.22 | 1.06 / 1.24 | 1.12 / 1.22 | 1.07 / 1.22 | 112 of 112 | 5.5% |
| driver | cut | 1.07 / 1.25 | 1.01 / 1.09 | 1.09 / 1.25 | 1.06 / 1.24 | 19 of 21 | 4.6% |
| driver | kill | 1.07 / 1.16 | 1.10 / 1.13 | 1.05 / 1.19 | 1.00 / 1.19 | 20 of 20 | 2.0% |
| driver | pause | 1.11 / 1.17 | 1.08 / 1.22 | 1.06 / 1.22 | 1.15 / 1.19 | 20 of 20 | 5.5% |
| leader | cut | 0.94 / 1.00 | 0.94 / 1.03 | 0.94 / 1.01 | 0.94 / 1.01 | 36 of 36 | -7.6% |
| leader | kill | 0.96 / 1.10 | 0.96 / 1.09 | 0.96 / 1.10 | 0.95 / 1.10 | 36 of 36 | -8.5% |
| leader | pause | 1.08 / 1.10 | 1.09 / 1.09 | 1.09 / 1.10 | 1.09 / 1.10 | 36 of 36 | -3.3% |
| storage | cut | 1.04 / 1.05 | 1.04 / 1.05 | 1.03 / 1.05 | 1.04 / 1.06 | 36 of 36 | -3.7% |
| storage | kill | 0.98 / 1.02 | 0.98 / 1.02 | 0.98 / 1.02 | 0.98 / 1.05 | 36 of 36 | -3.2% |
| storage | pause | 1.00 / 1.17 | 1.00 / 1.18 | 1.00 / 1.17 | 1.00 / 1.19 | 36 of 36 | -3.2% |

The machines' speed drifted: neighbouring healthy runs differed by up to 41%, which explains the ratios below 1 and makes "Redone"
imprecise. Against the faster of the two healthy runs, 563 of the 612 waits are within the target. The exact measure of repeated work
is the readings that a query scans again after losing a compute node:

| auto | replicated | partitioned | hybrid | Half of one node's work |
|---|---|---|---|---|
| 7.8% | 6.9% | 8.5% | 7.6% | 6.25% |

With 8 nodes, losing one halfway costs a factor of 1.14 even with instant detection, so the target is tight there, and out of reach for
long queries on fewer nodes. A silent node is evicted after 1.6 s, and a silent driver replaced after 2.1 s.

## Capped day

With capped links instead of disks, all 240 queries took 95.0 and 95.5 s at `0c72e0a8`, uncompacted, with a p95 of 11.5 and 10.8 s, and 36.9 GB sent. That was
7% longer than with tasks of sections and no disk queue ([tile-units.md](tile-units.md#measurements)).
