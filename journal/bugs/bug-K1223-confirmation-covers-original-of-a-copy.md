# K1223: `enable-collection` on a copy of a disk also covered the original (a loss)

- **Found by** an independent tester (a model), against the fix of [K1005](bug-K1005-confirmation-covers-absent-disk.md).
- **How it showed.** An older backup was restored, and confirmed while the storage nodes ran on earlier copies of their directories. Back on the originals, they deleted both replicas of 10 later tiles, which no confirmation had counted.
- **Cause.** A copy has the original's `disk-id`. That id has to identify the files with which a directory has entered the present generation.
- **Fix.** A storage node draws a new id whenever it joins a generation, before it records the lineage. The leader registers a process again whose id has changed.
- **The first draft was incomplete.** Without that registration, a node that had run through the restore kept its old id in the catalog, and its next heartbeat withdrew every confirmation.
- **Cost.** One more file write at each join, and one command for each node that runs through a restore.
- **Tests.** `DataDirectoryTest.newGenerationRenewsTheDiskId` and `LineageTest.confirmationCoversTheRenewedDiskIdOfANodeThatRanThroughTheRestore`; each fails without its half of the fix.
