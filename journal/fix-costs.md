# What the correctness fixes cost

## From 0.6.0 to 0.7.0

**The cold day is faster, and the 12 queries from memory are slower and take more memory.** In each comparison, two commits ran alternately, three times each, on an otherwise
idle AMD EPYC machine of 32 vCPUs. Each comparison had its own machine. No run was discarded. Commits after bb6377f7 were not timed, among them changes to the comparison of overlapping tiles.

### The 12 queries

Each run was `benchmarks/peer_setup.py GRANULES WORK QUERIES --steps concurrent` with a new `WORK`, on 16 vCPUs. All had the digest `c13d96c14165e98d`, and a replica of 0.891 times the NetCDF.
After each run of bb6377f7, DuckDB 1.5.1 ran the queries, and the conversion to Parquet was repeated.

| Seconds, unless stated | Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|---|
| Ingest | 4f9e2dde (0.6.0) | 41.8 | 38.6 | 42.8 | 41.8 |
| | bb6377f7 | 48.3 | 39.5 | 39.8 | 39.8 |
| Its CPU time: client, compute, storage, coordinators | 4f9e2dde | 191, 118, 79, 29 | 178, 109, 67, 26 | 188, 114, 72, 28 | 402 in all |
| | bb6377f7 | 202, 123, 69, 30 | 219, 128, 76, 35 | 219, 127, 76, 35 | 456 in all |
| First round | 4f9e2dde | 4.89 | 4.47 | 5.05 | 4.89 |
| | bb6377f7 | 5.88 | 5.47 | 5.60 | 5.60 |
| Timed rounds | 4f9e2dde | 3.85, 3.80, 4.12 | 3.81, 3.84, 4.30 | 4.20, 3.92, 3.94 | 3.85 |
| | bb6377f7 | 4.14, 4.10, 4.43 | 4.07, 4.11, 4.46 | 4.13, 3.98, 3.67 | 4.11 |
| CPU time of the median round: compute, storage, clients, coordinators | 4f9e2dde | 43.3, 3.5, 3.5, 1.1 | 41.2, 3.3, 3.5, 1.3 | 43.4, 3.4, 3.7, 1.1 | 51.4 in all |
| | bb6377f7 | 46.0, 4.6, 3.8, 1.4 | 44.9, 4.6, 3.7, 1.3 | 43.4, 4.3, 3.4, 1.2 | 54.5 in all |
| Peak resident MiB: compute, storage, coordinator | 4f9e2dde | 1,167, 105, 287 | 1,165, 112, 294 | 1,165, 105, 269 | 1,165, 105, 287 |
| | bb6377f7 | 1,243, 144, 233 | 1,216, 144, 237 | 1,234, 143, 231 | 1,234, 144, 233 |
| DuckDB's round | | 22.1 | 23.5 | 22.1 | 22.1 |
| Conversion to Parquet | | 83.2 | 85.6 | 79.6 | 83.2 |

An earlier comparison, on another machine:

| Seconds, unless stated | Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|---|
| Ingest | 4f9e2dde | 30.3 | 31.8 | 29.9 | 30.3 |
| | bdecc713 | 30.8 | 30.8 | 30.4 | 30.8 |
| First round | 4f9e2dde | 4.27 | 4.76 | 4.26 | 4.27 |
| | bdecc713 | 5.35 | 5.18 | 5.06 | 5.18 |
| Median round | 4f9e2dde | 3.78 | 3.97 | 3.63 | 3.78 |
| | bdecc713 | 3.70 | 3.91 | 4.07 | 3.91 |
| Peak resident MiB: compute, storage | 4f9e2dde | 1,163, 106 | 1,162, 108 | 1,167, 104 | 1,163, 106 |
| | bdecc713 | 1,211, 143 | 1,231, 129 | 1,178, 114 | 1,211, 129 |

- **The median round of bb6377f7 takes 7% longer**, and its three medians lie above those of 0.6.0; the single rounds overlap. The 3% of bdecc713 is within the range of 0.6.0.
  The storage nodes use a third more CPU time in a round, and the compute nodes 4%.
- **The first round takes 15% longer**, and 21% at bdecc713. Neither range overlaps that of 0.6.0.
- **A compute node peaks 69 MiB higher, and misses T11's 1,224 MiB** in two runs of three, and in one of three at bdecc713. The same runs exceed the 1,228 MiB that
  [the sizing rule](../docs/operations.md#sizing) gives for its 2 cores. A storage node peaks 39 MiB higher, within its 192.
- Ingest takes 13% more CPU time, most of it in the client. Its wait did not change by more than the runs vary, though the slowest run was of bb6377f7.
  The same commit, 4f9e2dde, took 30 s on one machine and 42 s on the other, so T10's ratio depends on the machine. The first conversion to Parquet, before all runs, took 101.4 s.
- **T1 fell from 7.2 times at 0.4.0 to 5.4.** DuckDB took 22.8 s then, and Kelvin 3.18 s, with the cores 91% busy instead of 83%. Here 0.6.0 has 5.7 times, so most of the loss is either
  older than 0.7.0 or due to the machine. 0.4.0 was not run again.
- The memory and the storage nodes' CPU time were traced later, and fixed: [K1335](bugs/bug-K1335-prefetch-exceeds-memory.md) and [K1336](bugs/bug-K1336-cached-reads-count-as-disk-reads.md). The other costs were not.

### The cold day

Each commit ingested and compacted the archive (`--tile-factor 8 --seed 31`) once. Each run was `benchmarks/cold_day.py KELVIN DAY WORK --cache-share 0.125 --query-count 60`.
No query failed, and all six runs had the digest `710b460e0961`.

| | 4f9e2dde (0.6.0) | bb6377f7 |
|---|---|---|
| Total, s | 11.5, 11.7, 11.7 | 10.4, 10.3, 10.3 |
| p50, s | 2.14, 2.15, 2.18 | 1.83, 1.81, 1.87 |
| p95, s | 3.71, 3.63, 3.79 | 3.31, 3.11, 3.05 |
| Longest, s | 4.58, 5.09, 4.39 | 3.64, 3.98, 3.58 |
| Disk requests | 12,937, 13,083, 13,172 | 11,632, 11,571, 11,688 |
| GB from disks | 12.8, 12.9, 12.9 | 11.9, 11.8, 12.0 |
| GB sent | 8.2, 8.2, 8.3 | 8.4, 8.4, 8.4 |
| Core-seconds of the compute nodes | 163, 169, 158 | 165, 161, 157 |
| Core-seconds of the storage nodes | 26, 28, 27 | 35, 35, 36 |
| Peak resident MiB of a storage node | 139, 135, 136 | 150, 150, 150 |
| Peak resident MiB of a compute node | Not printed | 422, 423, 428 |

The total is 12% shorter and the p95 16%, with 11% fewer disk requests. The storage nodes use 30% more CPU time, and 14 MiB more.

An earlier comparison, within 0.7.0, shows no cost of the fixes between its two commits:

| Seconds | fcf4d70c | d8a9002d |
|---|---|---|
| Total | 10.2, 10.2, 10.4 | 10.4, 10.4, 10.3 |
| p95 | 3.33, 3.10, 3.38 | 3.24, 2.93, 3.11 |
| Longest | 3.76, 3.92, 3.84 | 3.44, 3.69, 3.65 |

## From 0.3.0 to b13c865c

The merged engine had not been timed on the full peer set-up, and it lacks the prefetch of indexes and the lower compile thresholds. 4cb9b28 and b13c865c
ran alternately, three times each, on 16 of the 32 vCPUs of an otherwise idle AMD EPYC machine. Each commit ingested `swath` once. Each run then started new
processes for `benchmarks/peer_setup.py GRANULES WORK QUERIES --steps concurrent`. No run was discarded, and all had the digest `c13d96c14165e98d`.

| Seconds | Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|---|
| First round | 4cb9b28 | 8.09 | 6.72 | 6.76 | 6.76 |
| | b13c865c | 5.37 | 5.02 | 5.19 | 5.19 |
| Timed rounds | 4cb9b28 | 4.18, 3.61, 3.53 | 4.56, 4.38, 4.17 | 3.81, 3.52, 3.50 | 3.61 |
| | b13c865c | 3.69, 3.36, 3.52 | 4.08, 3.85, 4.20 | 3.35, 3.31, 3.80 | 3.52 |
| CPU time of the median round, all roles | 4cb9b28 | 52.4 | 60.6 | 51.4 | 52.4 |
| | b13c865c | 47.4 | 53.4 | 46.3 | 47.4 |

- **b13c865c is no slower.** It won each pair, but the ranges overlap, so its 3% is no gain. The medians are those of the runs' medians.
- It takes a tenth less CPU time, but keeps the cores 84% busy instead of 91%. The workers take 30 core-seconds, so 2.28 s, a tenth of DuckDB's time, is out of reach
  without a faster scan. DuckDB was not run again.
- Neither the prefetch nor the thresholds were restored. The event loops take 3.5 core-seconds in both, and the network threads less than before.
- Medium queries wait longer beside the large ones: query 06 took 3.1 to 3.6 s instead of 1.3 to 2.2, and query 08 2.7 to 2.9 s instead of 1.0 to 1.5.
- The single ingests took 51.3 and 48.2 s. The data was not compacted, so none of it was in format 4.

## From 0.3.0 to 0.4.0

The leader now decides duplicates, the catalog is backed up continuously, files are read by layouts, and cell edges have a tolerance. The first three
are on the path of every ingested tile, and the last on that of every reading, and none had been timed.

4cb9b28 (0.3.0) and 4acd3a73 ran alternately, three times each, on 16 of the 32 vCPUs of an otherwise idle AMD EPYC machine. Each run was
`benchmarks/peer_setup.py GRANULES WORK QUERIES --steps concurrent` with a new `WORK`: the ingest of `swath` (4,476 files, 1.17 billion readings), five
rounds of the 12 workload queries at once, and three timed rounds. No run was discarded. DuckDB ran after each run of 4acd3a73;
[the benchmarks](../docs/benchmarks.md#the-12-public-queries) have its times.

| Seconds | Commit | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|---|
| Ingest | 4cb9b28 | 39.8 | 37.3 | 37.9 | 37.9 |
| | 4acd3a73 | 37.6 | 39.7 | 28.8 | 37.6 |
| Its CPU time: client, compute, storage, coordinators | 4cb9b28 | 177, 115, 65, 26 | 164, 104, 58, 23 | 165, 108, 59, 24 | 355 in all |
| | 4acd3a73 | 167, 114, 62, 25 | 176, 118, 66, 26 | 178, 121, 68, 28 | 386 in all |
| First round | 4cb9b28 | 5.47 | 6.11 | 5.36 | 5.47 |
| | 4acd3a73 | 6.05 | 5.89 | 5.84 | 5.89 |
| Timed rounds | 4cb9b28 | 3.41, 3.41, 3.35 | 3.53, 3.60, 3.29 | 3.04, 3.20, 3.24 | 3.35 |
| | 4acd3a73 | 3.13, 3.27, 3.18 | 3.59, 3.58, 3.44 | 3.08, 3.01, 2.90 | 3.18 |
| CPU time of the median round: compute, storage, clients, coordinators | 4cb9b28 | 40.2, 3.4, 3.9, 1.2 | 40.9, 3.5, 3.6, 1.1 | 38.3, 3.4, 3.3, 1.0 | 48.7 in all |
| | 4acd3a73 | 38.4, 3.5, 3.4, 1.1 | 43.5, 3.8, 3.6, 1.2 | 36.3, 3.2, 3.3, 1.1 | 46.4 in all |

- **No wait grew by more than the runs vary.** The rounds' ranges overlap, so their 5% is no gain either.
- Ingest took 9% more CPU time by the medians, with overlapping ranges (348 to 383 s, and 369 to 395 s). Every role grew by 7 to 12%, the storage
  nodes most, so the figures single out no fix. The share of each fix was not measured.
- Five ingests kept the cores about 60% busy, and one 86%. Why that one was faster was not investigated; waits for the virtual disk are a guess.
- Peak resident memory did not change: 1,206 to 1,209 MiB for a compute node, and 89 to 91 MiB for a storage node.
- All 48 rounds had the digest `c13d96c14165e98d`, so the edge tolerance changes no value of this workload. The reference was not run. The earlier run of
  544e9c4 had another digest, on granules generated on another machine; whether the granules or the versions differ was not determined.
- The tolerance does concern the [cold day](../docs/benchmarks.md#cold-day), whose `scenes` have regular axes. At `--scale 0.01 --tile-factor 8 --seed 31`,
  14 of the 240 results differ between 4cb9b28 and 8d214942, all of `scenes`. For those 14, 8d214942 matches the reference in every cell. So the cold day's
  digest cannot be compared with that of 0.3.0.

Commits after 4acd3a73 were not timed.

## From 0.2.0 to 0.3.0

d6359ce and 35463c66 ran alternately, three times each, in a sandbox of 32 cores (AMD EPYC) with nothing else in it. Each run started
3 storage nodes and 4 compute nodes of 1 GiB, ran `kelvin generate swath --tiles 1000 --size 512`, and then five rounds of the 12 workload
queries at once through the command line, with Zarr outputs. Query 02 then ran alone with a NetCDF output.
A round's time is the mean of the last three. Results were not checked here; CI does that.

| Seconds | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| Ingest, d6359ce | 8.36 | 6.76 | 6.18 | 6.76 |
| Ingest, 35463c66 | 6.58 | 6.42 | 6.52 | 6.52 |
| Round, d6359ce | 0.83 | 0.77 | 0.78 | 0.78 |
| Round, 35463c66 | 0.93 | 1.05 | 0.96 | 0.96 |
| Query 02 as NetCDF, d6359ce | 2.00 | 1.08 | 1.05 | 1.08 |
| Query 02 as NetCDF, 35463c66 | 2.55 | 2.14 | 2.08 | 2.14 |
| CPU time of a whole run, d6359ce | 366 | 328 | 325 | 328 |
| CPU time of a whole run, 35463c66 | 352 | 360 | 344 | 352 |

A round takes 0.18 s (23%) longer, the NetCDF query 1.1 s (98%), and a run 7% more CPU time. The share of each fix was not measured; a NetCDF output is
now checksummed, synced and decoded twice. The medians of ingest and CPU time lie within the range of d6359ce. No run was discarded as a warm-up.
Later commits change only the parsing of times of day, which this workload does not use. The dataset has 22% of the readings of `swath`.

Earlier comparisons of d6359ce gave these medians: with abed4fc0, 0.82 and 1.00 s for a round, and 6.76 and 6.77 s for ingest; with 11808c44, 0.83 and 1.02 s, and 6.89 and 6.92 s; with 4d34641, on a contended
host, 1.46 and 1.60 s, and 10.59 and 10.36 s.

The costs of single fixes are in their files, such as that of a [sparse count's Zarr output](bugs/bug-K74-gdal-masks-zero.md).
