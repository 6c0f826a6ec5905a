# K189: the backup of a halted catalog failed

- **Found by** an independent tester (a model), on c430205.
- **How it showed.** After a [rollback](../../docs/catalog.md#rollbacks), the documented remedy `kelvin cluster backup` failed with `corrupt_data`.
- **Cause.** The fix of [K171](bug-K171-backup-one-silent-coordinator.md) first requests the cluster's status, which a halted leader refuses.
- **Fix.** Any definite reply to that request shows that the coordinator responds.
- **Cost.** None.
- **Test.** `AdminClientTest.backsUpAHaltedCatalog`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 9 backups of halted catalogs, of which 3 were restored.
