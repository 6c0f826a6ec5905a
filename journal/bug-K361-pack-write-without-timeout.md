# K361: a hung disk left the write of a slice pack without a timeout (partly open)

- **Found by** an independent tester (a model).
- **How it showed.** `pwrite` and `sendfile` hung on one of three compute nodes. A query was still `running` after 150 s.
- **Cause.** The write to the last target had only the transport's timeout, which runs on the blocked bulk thread.
- **Fix.** `Peers` also fails the write on the event loop, after about 32 s per started 4 MiB.
- **Cost.** The query no longer waits for the disk.
- **Test.** `PeersTest.writeToTheLastTargetTimesOutWhileTheBulkThreadIsBlocked`.
- **Open.** In the rerun the query failed with `insufficient_nodes` after 93 s, instead of moving to the two healthy nodes (Q3).
