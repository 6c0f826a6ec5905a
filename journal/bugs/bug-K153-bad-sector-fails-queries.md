# K153: a bad sector fails queries, and is never repaired

- **Found by** an independent tester (a model).
- **How it showed.** With EIO in 4 of 64 files on each of two nodes, every query failed with `data_unavailable`, and no file was replaced.
- **Cause.** An error during `sendfile` only closed the connection, which failed every tile of the request. Nothing verified the tile.
- **Fix.** After a failed send, the node rereads the response's ranges, and verifies each tile that fails. It reports those tiles, and lists them as
  missing in later responses.
- **Cost.** A response to a reader that has died is read once more.
- **Tests.** `ReadErrorTest.tileThatFailsDuringSendfileIsReportedAsLost`, `everyTileThatFailsInOneResponseIsReported` and
  `excludedTileIsMissingFromAResponseThatHasTheOthers`.
- **Case.** The tester's script passes.

## Retest

An independent tester (a model): On ee343f2, a query that met EIO in every tile's reads for 8 s was exact, and the replicas counted again afterwards. Errors in only a few files were not tried.
