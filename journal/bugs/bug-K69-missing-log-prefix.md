# K69: a coordinator without its snapshot or oldest segment leads and serves nothing

- **Found by** three independent testers (models).
- **How it showed.** It started silently, won an election, and never applied an entry; every request got 503.
- **Cause.** Nothing compared the log's first index with the snapshot's.
- **Fix.** `LogRecovery` requires that the snapshot and the segments hold every entry from 0, and otherwise stops the member with the missing range.
  It also repairs gaps that a crash leaves: Ratis purges segments in descending order, and truncates a segment before it renames it.
- **Limits.** From reading: a kill between two unlinks of a truncation that spans three segments leaves a gap like that of a lost file, and that
  member stops.
- **Cost.** As K58.
- **Tests.** `DiskFaultTest.memberWithoutItsSnapshotStops`, which fails on d6359ce; `LogRecoveryTest.refusesMissingEntries`,
  `finishesAnInterruptedPurge` and `finishesAnInterruptedTruncation`.
- **Rerun.** `durability/04`, `history/05` and `operator/04` pass.

## Retest

An independent tester (a model): On 24ea953, a follower without its snapshot or its oldest segment, or with either one emptied or flipped, stopped with a message, and the cluster stayed available.
