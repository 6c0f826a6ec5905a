# K1266: an interrupted restore started as a new, empty cluster

- **Found by** an independent tester (a model), with a power loss during `kelvin cluster restore` on every coordinator.
- **How it showed.** The coordinators listed no dataset and refused every node. Nothing was lost.
- **Cause.** A directory without a snapshot or a log counted as new, whatever its `log-identity` said.
- **Fix.** The restore first writes the origin `unfinished-restore`, and the backup's only after the snapshot is durable. A coordinator stops at the former.
- **Rejected.** Refusing a backup's origin without a log would also stop an empty follower that crashed just after it had taken its leader's identity.
- **Cost.** An interrupted coordinator no longer catches up by itself from one whose restore has finished. A directory that the restore has not yet written to is still empty, and so new.
- **Test.** `LogIdentityTest.interruptedRestoreDoesNotStartAsANewLog`.
