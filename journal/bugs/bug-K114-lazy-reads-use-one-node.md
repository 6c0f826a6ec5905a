# K114: lazy and Zarr reads always go to one node

- **Found by** an independent tester (a model); case `clients/12` and `history/04`.
- **How it showed.** A lazy read failed after the retry timeout while one compute node accepted no connections, and xarray failed at once.
- **Cause.** Every redirect named the node that has the slice, and Zarr readers follow only `Location`.
- **Fix.** A chunk is redirected only if the request has `Kelvin-Allow-Redirect: true`. The Python client sends it, gets other nodes in
  `Kelvin-Alternative-Locations`, and avoids a host for 20 s after it fails. For every other reader the leader fetches the chunk, from up to
  three nodes in turn and for up to 115 s; requests beyond 64 wait.
- **Cost.** Those readers' chunks pass through the leader, and through a follower if their URL names one. On one heavily loaded machine xarray
  read 343 MiB in 7.6 to 13.2 s that way, and in 7.2 to 12.5 s with redirects (6 runs each); on a network the leader's link is the limit.
- **Tests.** `test_chunk_is_read_from_an_alternative_location`, `test_reader_without_failover_is_not_redirected_to_a_compute_node`,
  `HttpApiTest.relaysConcurrentChunksFromAnotherNodeAfterLongRecomputation`.
- **Rerun.** `clients/12` exits 0. Just after a compute node was killed, xarray read the whole result, while a redirected read failed.

## Retest

An independent tester (a model): On 4232225, a lazy read was complete just after each of two compute nodes was killed, and the original case passed. GDAL has no such failover (see K73).
