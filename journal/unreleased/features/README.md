# Unreleased features of 6429b129

Commit 6429b129 has the tree that was prepared as 0.7.0, and that failed one test ([K700](../../bugs/bug-K700-compiler-drops-merged-allocation.md)). Its intermediate commits are lost, so
the hashes in these entries do not resolve. The release kept its fixes and left out its features. The figures and links here refer to that tree (`git show 6429b129:docs/zones.md`).

| Left out | Why |
|---|---|
| [Zones](zones.md) and CSV, [group axes](group-axes.md), [regressions and modes](regression-and-mode.md), [pins and provenance](pins.md) | Features |
| [HDF4](hdf4.md), [Zarr](zarr-input.md) and [JPEG 2000](jpeg-2000.md) input, Sentinel-2 scenes | Features |
| [Shards](result-shards.md), and the result codec for scattered values | New output formats |
| Syncing during a download, the choice of a node per transfer, and large empty chunks ([K74](../../bugs/bug-K74-gdal-masks-zero.md)) | They were written as part of the shard writer, and were not separated from it |
| [No warm-up in a small local cluster](small-cluster-start.md) | It trades the first queries' speed for the start's, and tests would no longer run the optimized kernels that users run |

These numbers belong to the features, and must not get another meaning:

| Kind | Numbers |
|---|---|
| Feature level | 5 |
| Catalog snapshot format | 8 |
| Method id | 287 |
| Protobuf fields | `Command` 420 and 421; `CommandResult`, `AcceptQuery` and `StoredDataset` 420; `QuerySpec` 20 and 420 |

The cluster's level only rises, so a release of the features needs a level above every released one.
