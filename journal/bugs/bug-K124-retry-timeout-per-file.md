# K124: without a cluster, `ingest` spends one retry timeout on each file

- **Found by** an independent tester (a model); case `clients/06`.
- **How it showed.** With no leader, one more of 100 files failed every 60 s.
- **Cause.** Up to 96 threads waited for the monitor of `TileUploader.getSession`, and each then retried for a whole timeout.
- **Fix.** Threads that wait for one request share its failure. A tile that waited for heap checks for a fatal failure again before its upload.
- **Cost.** None.
- **Test.** `KelvinClientTest.waitingUploadsShareTheFailureOfOneSessionRequest`.
- **Rerun.** `clients/06` exits 0.

## Retest

An independent tester (a model): On 4232225, an ingest of 8 files without a cluster and with a retry timeout of 4 s ended after 7 s.
