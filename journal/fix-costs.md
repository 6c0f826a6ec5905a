# What the correctness fixes cost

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
