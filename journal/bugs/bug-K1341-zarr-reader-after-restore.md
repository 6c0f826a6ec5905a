# K1341: a generic Zarr reader that stays open across a restore can read NaN (open)

- **Found by** a tester (a model), by reading the code, with [K1340](bug-K1340-lazy-result-after-restore.md).
- **How it shows.** `xarray.open_zarr` opens `result.zarr` over HTTP. The catalog is restored from a backup that has the query without its plan, and the query runs again with another
  chunk shape. A key that now names an empty chunk, or none, gets 404, which the reader takes for NaN. GeoTIFFs are not affected: their bytes do not depend on the chunk shape.
- **Cause.** Such a reader sends only the query's id and the key. The same request is right for a reader that opened the result after the restore, and the restored catalog has no trace
  of the first shape. So no check at the leader can tell the two apart.
- **Rejected.**
  - The shape in the key: the key encodings of Zarr v3 offer only a choice of separator, and the store's URL is documented.
  - Failing restored queries that have no plan, or giving them new ids: an accepted query is promised to run again.
  - A shape that depends only on the query: a block must fit the finish pool of the nodes that run it, and a query from a kept state takes its base's. Every query would get the blocks of the smallest possible node.
  - A shape that is logged on acceptance: that changes a catalog command, so it needs a feature level, and the leader would have to choose it before a driver has listed the tiles or found a base.
  - Serving a fixed shape, and rechunking at the coordinator, as for GeoTIFFs: this would work, but every chunk would be decoded and encoded there, and none could be redirected. It was not built.
- **Test.** `tests/known_bugs/test_open_zarr_store.py`, expected to fail.
