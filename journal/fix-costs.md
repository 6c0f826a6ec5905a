# What the correctness fixes cost

d6359ce and 11808c44 ran alternately, three times each, in a sandbox of 32 cores (AMD EPYC) with nothing else in it. Each run started
3 storage nodes and 4 compute nodes of 1 GiB, ran `kelvin generate swath --tiles 1000 --size 512`, and then five rounds of the 12 workload
queries at once through the command line, with Zarr outputs. A round's time is the mean of the last three. Results were not checked here; CI does that.

| Seconds | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| Ingest, d6359ce | 8.50 | 6.64 | 6.89 | 6.89 |
| Ingest, 11808c44 | 7.10 | 6.72 | 6.92 | 6.92 |
| Round, d6359ce | 0.85 | 0.83 | 0.79 | 0.83 |
| Round, 11808c44 | 1.01 | 1.02 | 1.05 | 1.02 |
| CPU time of a whole run, d6359ce | 372 | 327 | 331 | 331 |
| CPU time of a whole run, 11808c44 | 361 | 354 | 359 | 359 |

A round takes 0.19 s (23%) longer, which is outside the range of d6359ce; the share of each fix was not measured. The medians of ingest and
CPU time lie within that range. The dataset is a seventeenth of that of docs/benchmarks.md, whose figures were measured before these fixes.

An earlier comparison with 4d34641, on a contended host, gave medians of 1.46 and 1.60 s for a round, and 10.59 and 10.36 s for ingest, both within the range of d6359ce.

The costs of single fixes are in their files, such as that of a [sparse count's Zarr output](bug-K74-gdal-masks-zero.md).
