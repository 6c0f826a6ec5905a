# K148: a backup restored on one member of a running group diverges

- **Found by** an independent tester (a model).
- **How it showed.** The member joined and was healthy, and lacked later tiles whenever it led.
- **Cause.** The position of a restored snapshot is in nearly every log, so later entries were applied onto the backup.
- **Fix.** Its origin is the backup, which differs from the group's, so it exchanges nothing ([lineage](../lineage.md)).
- **Cost.** The member waits until it is emptied.
- **Tests.** `LogIdentityTest.memberThatWasRestoredBesideARunningGroupIsFenced`.
- **Rerun.** `07-restore-one-coordinator.py` passes.

## Retest

An independent tester (a model): The original case passes on 4232225.
