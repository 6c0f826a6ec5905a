# K1340: an open lazy result read NaN after a restore

- **Found by** a tester (a model), on real processes.
- **How it showed.** A backup preceded a query's plan. The query succeeded, and Python opened its result lazily. After a restore with one of three compute nodes, the query
  ran again with chunks of 512 x 512 instead of 256 x 256. The open dataset returned only NaN for a region with 9,088 values.
- **Cause.** A chunk request named only the query and the key. The leader resolved the key in the new block layout, where it named an empty chunk.
- **Fix.** The store sends the array's `chunk_shape` as `Kelvin-Chunk-Shape`, and the leader answers 409 if its own differs. The value comes from the Zarr metadata that the store
  already holds, so pickles keep their format, and those of 0.6.0 are protected too. A query that runs again with the same shape stays readable.
- **Rejected.** The plan hash: it also changes with tasks and slices, which do not affect the cells of a key. Options without a header are in [K1341](bug-K1341-zarr-reader-after-restore.md).
- **Cost.** A header, and parsing one array's metadata, per chunk. A request is unchecked, as before, if its client, its leader or the follower that forwards it runs 0.6.0.
- **Tests.** `tests/operations/test_open_results.py`, which also reads a pickle and compares the GeoTIFF's bytes, and `HttpApiTest.chunkRequestWithAnotherChunkShapeGets409FromEveryCoordinator`.
