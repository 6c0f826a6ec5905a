# K64: a received snapshot, the log's directory and a backup's directory are not synced

- **Found by** an independent tester (a model).
- **How it showed.** strace showed the old snapshot unlinked before the new one was synced, and no fsync of a directory after Ratis's renames or after
  a backup. No power loss was simulated.
- **Cause.** Ratis syncs neither a received file nor any directory. `AdminClient.downloadBackup` synced only the file.
- **Fix.** `LoopStateMachine.pause`, which Ratis calls before it publishes a snapshot, syncs the transfer. `LogDirectorySync` syncs the log's
  directory, if it has changed, before entries count as durable and before each reply and vote request. A start syncs the open segment and the parent
  directories. A backup syncs its directory.
- **Cost.** A listing of the log's directory for each flush and each reply; see [raft-safety.md](../raft-safety.md).
- **Tests.** `DiskFaultTest.receivedSnapshotAndNewSegmentsAreSynced`, which fails on d6359ce, and `AdminClientTest` read the JDK's fsync events. Only
  the script checks the order of the calls.
- **Rerun.** `clock-and-log/08` passes.

## Retest

An independent tester (a model): Only read the change; found nothing.

Another independent tester (a model): On 8d12971 the original case, which checks the order of syncs, renames and unlinks, passed once. Power loss was not tried.
