# K1230: below feature level 7, a confirmed disk is refused after one start without it (open)

- **Found by** an independent tester (a model).
- **How it shows.** A cluster at level 4 was restored and confirmed with all its disks. Its storage nodes later started once without them, and were refused when they had them again. Nothing is deleted,
  and the error names the remedies, but queries fail with `data_unavailable` if both replicas' nodes are affected.
- **Cause.** `LineageCheck` compares the disk id with the last registered one, since the catalog does not record the confirmed one. From level 7 on, the same steps only withdraw the confirmation.
- **Rejected, by reasoning.** Recording the confirmed id needs a new feature level, which these clusters lack. Admitting the node would bring back the loss of [K1005](bug-K1005-confirmation-covers-absent-disk.md).
- **Test.** `LineageTest.confirmedDiskReturnsAfterAStartWithoutItBeforeAnUpgrade` is expected to fail.
