# What the correctness fixes cost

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
Later commits change only the parsing of times of day, which this workload does not use. The dataset has 22% of the readings of that of
docs/benchmarks.md, whose figures were measured before these fixes.

Earlier comparisons of d6359ce gave these medians: with abed4fc0, 0.82 and 1.00 s for a round, and 6.76 and 6.77 s for ingest; with 11808c44, 0.83 and 1.02 s, and 6.89 and 6.92 s; with 4d34641, on a contended
host, 1.46 and 1.60 s, and 10.59 and 10.36 s.

The costs of single fixes are in their files, such as that of a [sparse count's Zarr output](bugs/bug-K74-gdal-masks-zero.md).
