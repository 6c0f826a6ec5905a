# K1062: a write waited for a compute node that was cut off from storage

- **Found by** the project's own measurements.
- **How it showed.** With one of three compute nodes cut off from storage just before, an ingest of 16 small tiles took 33.4 and 33.1 s; with two, 88 s.
- **Cause.** The relay made five attempts with growing probe timeouts, and passed its client's health checks meanwhile.
- **Fix.** After an attempt that wrote no copy, a relay whose `StorageProbe` reaches no node fails the upload, and the client moves. The same ingests took 7.3, 6.9 and 6.6 s.
- **Cost.** If all storage nodes are unreachable, the clients repeat uploads instead of the relays.
- **Tests.** `UploadRelayTest.nodeThatIsCutOffFromStorageGivesUpAfterOneAttempt`.
- **Rejected.** Refusing at once by the probe's verdict, which covers only some storage nodes and can be outdated.
