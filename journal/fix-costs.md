# What the correctness fixes cost

d6359ce and abed4fc0 ran alternately, three times each, in a sandbox of 32 cores (AMD EPYC) with nothing else in it. Each run started
3 storage nodes and 4 compute nodes of 1 GiB, ran `kelvin generate swath --tiles 1000 --size 512`, and then five rounds of the 12 workload
queries at once through the command line, with Zarr outputs. Query 02 then ran alone with a NetCDF output.
A round's time is the mean of the last three. Results were not checked here; CI does that.

| Seconds | Run 1 | Run 2 | Run 3 | Median |
|---|---|---|---|---|
| Ingest, d6359ce | 6.90 | 6.76 | 6.62 | 6.76 |
| Ingest, abed4fc0 | 7.11 | 6.77 | 6.59 | 6.77 |
| Round, d6359ce | 0.85 | 0.82 | 0.80 | 0.82 |
| Round, abed4fc0 | 1.02 | 1.00 | 1.00 | 1.00 |
| Query 02 as NetCDF, d6359ce | 1.12 | 1.16 | 1.05 | 1.12 |
| Query 02 as NetCDF, abed4fc0 | 2.14 | 2.18 | 2.15 | 2.15 |
| CPU time of a whole run, d6359ce | 342 | 334 | 331 | 334 |
| CPU time of a whole run, abed4fc0 | 361 | 362 | 347 | 361 |

A round takes 0.19 s (23%) longer, the NetCDF query 1.0 s (93%), and a run 8% more CPU time. The share of each fix was not measured; a NetCDF output is
now checksummed, synced and decoded twice. Only the median of ingest lies within the range of d6359ce. The dataset is a seventeenth of that of
docs/benchmarks.md, whose figures were measured before these fixes.

Earlier comparisons of d6359ce gave these medians: with 11808c44, 0.83 and 1.02 s for a round, and 6.89 and 6.92 s for ingest; with 4d34641, on a contended
host, 1.46 and 1.60 s, and 10.59 and 10.36 s.

The costs of single fixes are in their files, such as that of a [sparse count's Zarr output](bug-K74-gdal-masks-zero.md).
