# K716: a query can see a part of `delete-tiles` (open)

- **Found by** reading the documented limits.
- **How it shows.** A deletion of 1,027 tiles takes two versions, and the first has 3 of them. It cannot be undone.
- **Cause.** The client sends one request for each 1,024 tiles. Each is atomic and acknowledged by itself, so no acknowledged tile is lost unasked.
- **Why it is open.** One version for all batches needs a request that stages them and another that commits, whereas programs rely on each reply meaning
  that its tiles are deleted. `kelvin dataset delete` is atomic, and can be undone.
- **Test.** `HttpApiTest.noSnapshotHasAPartOfABulkDeletion` is expected to fail.
