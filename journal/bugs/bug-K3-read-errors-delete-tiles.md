# K3: a read error deletes intact tiles

- **Found by** an earlier independent check (a model).
- **How it showed.** 20 s of EIO during a repair deleted at least 87 last copies.
- **Cause.** Any `IOException` of a verification counted as corruption, and the quarantine kept 100 files.
- **Fix.** A node never deletes a tile by itself. An unreadable file stays in place, is left out of listings, and is verified again every 5 s; the
  leader records it again once it is intact. The quarantine has no limit: the leader has a file deleted after `replica_count` other nodes have read
  their copies. A start moves quarantined files that are intact back, also those of earlier releases. Most of this comes from 846ce79
  (unreleased/disk-errors.md).
- **Cost.** A corrupt last copy takes its space until the tile is restored or purged. A shortage of file descriptors now makes a tile unreadable for
  some seconds.
- **Tests.** `ReadErrorTest`, `DiskFailureTest.readErrorsDuringARepairLoseNoLastCopy`, the simulation's fault `READ_ERRORS`, and the scenario
  `fail_reads_of_last_copies`, which fails on d6359ce.
- **Case.** It has no script; the scenario repeats it on real processes.

## Retest

An independent tester (a model): On ee343f2, every tile read on all four storage nodes failed with EIO for 8 s during a query. The query was exact, and every tile had two replicas afterwards.
