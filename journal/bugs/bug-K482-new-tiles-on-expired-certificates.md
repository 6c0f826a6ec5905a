# K482: new tiles were placed on storage nodes with an expired certificate

- **Found by** an independent tester (a model), as a lead, in the retest of [K360](bug-K360-expired-certificate-counts-as-replica.md).
- **How it showed.** With the fault on two of four nodes, newly acknowledged tiles raised `unavailable_tile_count` from 10 to 14.
- **Cause.** `Placement` ignored the fault, and open connections still carried the writes.
- **Fix.** Such a node is chosen only if every other candidate is late or already has the tile.
- **Failed attempts.** None.
- **Cost.** Until the renewal, the other nodes get all new tiles, even if they share a host.
- **Test.** `CertificateFaultTest.newTilesGoToNodesWithAFaultOnlyIfNoOtherCanTakeThem`.

## Retest

An independent tester (a model): On c5b43c87, with two of four certificates expired, all new tiles went to the other nodes.
