# K1221: a lost segment of deleted tiles failed every `dataset compact`

- **Found by** an independent tester (a model), as a lead; reproduced in virtual time.
- **How it showed.** A segment with a purged or moved member was lost, and the operator deleted its other tiles. The command failed with `data_unavailable` until their purge, after `snapshot_retention_seconds`.
- **Cause.** `FileScan` reported each stale segment that it could not read, even one that had nothing left to restore.
- **Fix.** It does not report a segment without a recorded replica and without a live tile, which the status does not count as lost either ([K293](bug-K293-purged-tiles-keep-alerts.md)).
  A segment on stopped nodes still fails the command, since their disks keep the purged readings.
- **Cost.** None.
- **Tests.** `CompactionTest.lostSegmentFailsRequestsOnlyWhileItHasALiveTile` fails without the fix. `purgedReadingsOnStoppedNodesFailARequest` checks the other case.
