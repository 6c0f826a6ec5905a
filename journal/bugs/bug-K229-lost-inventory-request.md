# K229: a lost inventory request fails a query whose tile has recovered

- **Found by** the simulation: seed 73524 on bdb5c62f.
- **How it showed.** One replica's disk was wiped, and the other's failed for 376 ms. That node verified its copy again and reported it, but a partition
  dropped the leader's request for its inventory. The query failed with `data_unavailable` at 35 s, and the replica was recorded at 41 s. No tile was lost.
- **Cause.** The request times out after 30 s, as long as a query waits for a tile. `Inventory` replaced a stalled listing only if it was requested again.
  A lost request also kept a restarted node `starting` for 30 s.
- **Fix.** While any tile is unavailable, `BlobClient` resends an unanswered request for a page of an inventory every 5 s. The original stays pending,
  and the first response counts, so a slow disk still completes its listing. The duplicates have the original's fence.
- **Cost.** A disk that is slow or hangs while a tile is unavailable gets up to five duplicates of a request. Once an original is answered before
  its duplicates, the rest of that listing is not resent.
- **Tests.** `DiskFailureTest.lostListingRequestDoesNotDelayARecoveredLastCopy`, and in `RepairProgressTest`
  `lostListingRequestsDoNotDelayARestartOfAllStorageNodes` and `slowListingResendsOnlyItsFirstPageRequest`.
- **Rerun.** Seed 73524 loses the same request, resends it at 15 s, and the query succeeds at 15.6 s.

## Retest

An independent tester (a model): On efe81a3a, a query succeeded 2.5 s after inventory responses had been blocked for 12 s. The lost request itself was not reproduced.
