# K76: a lazy result reads a truncated reply as an empty chunk

- **Found by** an independent tester (a model); case `clients/07`.
- **How it showed.** Behind a proxy that cut a redirect short, 27,198 cells were NaN. Flipped bits gave wrong values.
- **Cause.** The client followed the shortened URL, took any 404 for an empty chunk, and had no checksum for a chunk.
- **Fix.** A chunk and the 404 of an empty one carry `Kelvin-Chunk-Key`, and a chunk also its CRC32C. The client repeats a request whose
  response has another key or checksum, and raises any other 404. Both clients also repeat a request whose JSON is incomplete.
- **Cost.** One more CRC32C per chunk at each end. Lazy reads need a cluster of this version. Other Zarr readers do not check these headers;
  TLS protects them.
- **Tests.** `test_altered_chunk_is_requested_again`, `test_chunk_is_empty_only_if_the_response_names_it`,
  `test_truncated_json_is_requested_again`, `KelvinClientTest.retriesReplyWhoseJsonIsIncomplete`.
- **Rerun.** `clients/07` exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case, with three kinds of truncated reply; it passed.
