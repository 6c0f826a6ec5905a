# K833: `kelvin query` cancelled a query that waited for its compute nodes

- **Found by** an independent tester (a model).
- **How it showed.** The compute nodes were down for 90 s while finished slices of a running query were downloaded. After 60 s the command failed, and cancelled the query.
- **Cause.** `ResultDownloader` applied the retry timeout to transfers although the query had not ended.
- **Fix.** That timeout starts only once the query has succeeded. Until then the coordinator's outage timeout decides.
- **Cost.** A client that reaches no compute node fails only after its query has ended.
- **Tests.** `ResultDownloaderTest.runningQueryOutlastsTheRetryTimeoutOfItsTransfers`.
