# K70: damage in the leader's snapshot or log kills or blocks followers

- **Found by** an independent tester (a model).
- **How it showed.** A follower installed the leader's damaged snapshot and exited, also from an empty disk. With a damaged segment it never caught
  up. The leader reported healthy.
- **Cause.** Ratis computes a snapshot's digest from the bytes that it sends, and restarts a failed log appender forever.
- **Fix.** `SnapshotStore` remembers the CRC32C of the snapshot as it wrote or loaded it. `DamageDetector` withholds the last chunk if the sent bytes
  differ, and rereads the snapshot or the entries after a failed read. The leader then stops with a message. Writing a new snapshot from memory was
  not built: it would hide a failing disk.
- **Limits.** Damage in a file that a running member does not read is found at its next start.
- **Cost.** A leader stops on one persistent read error. No format changes.
- **Tests.** `DiskFaultTest.leaderWithDamagedFilesStopsAndSendsNoneOfThem`, whose three cases fail on d6359ce.
- **Rerun.** `durability/03` passes, also with `--log`.

## Retest

An independent tester (a model): Only read the change; found nothing.

Another independent tester (a model): On 8d12971 the original case passed once with a flipped bit in the leader's snapshot, and once with one in its log.
