# K855: the retry timeout discarded a result during a tolerated outage

- **Found by** an independent tester (a model).
- **How it showed.** By the code: if no compute node was live for 60 s after a query had succeeded, `kelvin query` failed and released the result. A backup's download failed at a second fault over 60 s after its first.
- **Cause.** `QueryRunner` released the result after any failure, and `AdminClient.sendSlowRequest` counted attempts that advanced against the retry timeout.
- **Fix.** The command still fails at its retry timeout, but keeps a finished result, and prints the command that downloads it. A slow request whose reply breaks off starts the retry timeout again,
  up to 10 times, as an upload does ([K832](bug-K832-long-upload-fails-at-second-fault.md)).
- **Cost.** Such a result stays until it expires. Python's `Client.query` followed later ([K1064](bug-K1064-outage-cancels-query.md)).
- **Tests.** `QueryRunnerTest`, `AdminClientTest.interruptedBackupStartsTheRetryTimeoutAgain`.
