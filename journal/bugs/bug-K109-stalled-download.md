# K109: a client that stopped reading blocked other users' downloads

- **Found by** an independent tester (a model); case `limits/07`.
- **How it showed.** With 32 unread chunks on a node, another user's preview failed after 30 s, and a small chunk took 60 s.
- **Cause.** A response held its share of the node's one budget until the socket had taken its last byte.
- **Fix.** Half of the budget is for reading and verifying, which no client can delay. The other half holds verified bytes for their clients, and bytes beyond
  it wait in temporary files (`ResponseSpool`). Uploads had the same fault: `StallGuard` ends one whose client is silent for 3 to 6 s while others wait.
- **Rejected.** Closing slow downloads would fail other people's Zarr readers on slow links. Sending a chunk straight from its pack would send bytes other
  than the verified ones, and does not cover relayed packs.
- **Limits.** On a full disk the bytes stay in memory, as before. A client that trickles its uploads keeps their share.
- **Cost.** A write to the page cache for responses beyond 8 MiB in flight on a node.
- **Tests.** `ResultDownloadTest.clientThatStopsReadingBlocksNoOtherDownload`, `TileUploadTest.largeIndexHoldsTheBudgetUntilItsSilentClientIsDropped`.
- **Rerun.** With the status 307 replaced by 302 in its set-up, the case passes: the preview took 0.13 s, and the chunk 0.02 s.

## Retest

An independent tester (a model): On 70b88443, with 600 unread responses, other reads took at most 0.18 s, and all 86 resumed responses were right. Stalled uploads were not tried.
