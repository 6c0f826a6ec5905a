# K71: SIGKILL during a snapshot installation leaves a follower unable to append

- **Found by** an independent tester (a model).
- **How it showed.** After its restart the follower's `/health` stayed 503, and each append failed with a gap between entries.
- **Cause.** Ratis publishes the snapshot before it closes the old open segment, and at a start purges only closed segments.
- **Fix.** `LogRecovery` deletes every segment that the snapshot covers. For the other points of the installation: `SnapshotStore` takes back the old
  directory after a kill between Ratis's two renames, the members are stored before the snapshot is published, and the chunks of failed transfers are
  deleted.
- **Cost.** None.
- **Tests.** `DiskFaultTest.memberKilledAfterPublishingAReceivedSnapshotCatchesUp` and `memberKilledBetweenTheRenamesOfAnInstallationRestarts`, which
  fail on d6359ce.
- **Rerun.** `durability/08` passes.

## Retest

An independent tester (a model): On b5248c9, 24ea953 and 4232225, wiped, lagging and new members were killed at random times while they caught up, mostly by snapshot, also after upgrades from d6359ce and 0.1.0. All recovered with every acknowledged write.
