# K232: an earlier build starts on an upgraded catalog and deletes tiles

- **Found by** an independent tester (a model).
- **How it showed.** After an upgrade and three ingests, 61d18a1 was installed again without a restore. It started, counted 16 of 48 readings, and
  deleted both replicas of two acknowledged tiles. d6359ce did not start.
- **Cause.** Nothing on disk marked the upgrade before the first snapshot or new kind of command. That build ignores the new fields of a commit,
  and so replayed the log by its own rule for duplicates.
- **Fix.** `raft/log-identity` has version 2, which that build refuses. A coordinator rewrites a file of version 1 before it opens its log.
- **Cost.** A return to 61d18a1 needs a restore, even if nothing was ingested. That build's error suggests removing `raft/`, which helps only with a restore.
- **Test.** `LogIdentityTest.fileOfEarlierVersionIsUpgradedBeforeTheLogIsOpened`.
- **Rerun.** In the tester's script, 61d18a1 does not start, and all 48 readings remain.

## Retest

An independent tester (a model): On efe81a3a, both earlier releases refused an upgraded log, before and after a snapshot, and nothing was lost. A return by restore worked.
