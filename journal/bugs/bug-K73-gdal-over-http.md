# K73: GDAL reads the HTTP Zarr store as an empty grid

- **Found by** an independent tester (a model); case `clients/01`.
- **How it showed.** Every cell was NaN, with exit status 0. The same held for a result that was released after it had been opened.
- **Cause.** GDAL takes a chunk behind the status 307, with any error status, or behind a failed connection, for absent.
- **Fix.** The leader relays each chunk from any compute node. For GDAL, an error has the status 200, which it reports as an undecodable chunk.
  GDAL is known by its user agent or, since an application can replace that, by its `Accept` and `Accept-Encoding` headers.
- **Failed attempts.** A first fix redirected GDAL; a second tester (a model) then killed a compute node, and got 85,452 of 158,475 values.
  No error status serves all readers: GDAL 3.13.3 read a chunk with each of 11 statuses from 400 to 600 as absent.
- **What no server can fix.** If the coordinator in its URL is gone, GDAL gets a refused connection and no byte from Kelvin. Its Zarr driver
  then fills the chunk, as it does for one that does not exist, and Zarr's metadata cannot state that a chunk must exist. A plain file server
  shows the same.
- **Cost.** Responses depend on the request's headers; another client with GDAL's gets an error's body with the status 200.
- **Tests.** `test_gdal_reads_the_values_and_masks_only_missing_ones`, `test_gdal_fails_on_a_result_that_is_released_after_it_was_opened`,
  `test_reader_without_failover_is_not_redirected_to_a_compute_node`. `test_gdal_fails_after_it_loses_its_server` is expected to fail.
- **Rerun.** `clients/01` exits 0.

## Retest

An independent tester (a model): On 4232225, GDAL read the right values from a healthy cluster's HTTP store on eight grids. Just after one compute node was killed, it read up to half of the values as missing, with no error.

Another independent tester (a model): On 8d12971 GDAL read the right cell counts and sums through a follower after all slice packs were damaged or deleted, a compute node was killed or paused (a wait of 32 s), or the leader was killed. It got an explicit error for a released result, and with no compute node.

An independent tester (a model): On 25a9bd1, the fix held for 15 GDAL reads, also with a revoked token, a released result, a killed node and a lost majority; each was right or an error.

## Resolution

GDAL is refused at `zarr.json`, and reads a GeoTIFF instead, which fails when its server does: [GDAL over HTTP](../gdal-over-http.md).
