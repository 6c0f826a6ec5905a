# K66: a corrupt tile on a read-only disk is never repaired

- **Found by** an independent tester (a model).
- **How it showed.** 20 damaged tiles kept one intact copy for 90 s, with `under_replicated_tile_count` 0.
- **Cause.** The tile was reported only after its move to the quarantine had succeeded.
- **Fix.** A corrupt tile that cannot be moved is reported, and left out of listings and reads. The write probe of K4 also has all other tiles of that
  disk copied.
- **Cost.** Such a file is read again every 5 s, one at a time, until it is deleted or replaced.
- **Tests.** `ReadErrorTest.corruptTileThatCannotBeQuarantinedIsReportedAndUnlisted`, `DiskFailureTest.corruptTilesOfAReadOnlyDiskAreRepaired`, and
  the simulation's fault `READ_ONLY_DISK`.
- **Case.** durability/09 passes.

## Retest

An independent tester (a model): Only read the change, on 665d2ec, and found no hole.

Another independent tester (a model): On 8d12971 the original case passed once: the read-only node became `disk_fault`, and all 20 corrupt tiles got a second intact copy.
