# K836: frequent elections stopped background compaction

- **Found by** an independent tester (a model).
- **How it showed.** With a scan every 15 s and an election every 11 s, no tile was compacted in 158 s.
- **Cause.** Each term waited a whole interval before its first scan.
- **Fix.** A term's first scan is at the next multiple of the interval on the catalog's running time, and at least a fifteenth of the interval after the election.
- **Rejected.** A short fixed delay: a new leader counts all tiles as old, so every election would compact the open period at once.
- **Cost.** Compaction can start one minute after an election instead of 15. A batch still starts again in each term ([K848](bug-K848-election-restarts-batch.md)).
- **Tests.** `CompactionTest.frequentElectionsDoNotStopBackgroundCompaction`.
