# K57: coordinators restored from different backups diverge

- **Found by** an independent tester (a model).
- **How it showed.** The grid depended on the leader, and collection then deleted tiles.
- **Cause.** Every restored snapshot has the same position, which Raft takes for the same state.
- **Fix.** A restored log's origin is the SHA-256 of its backup, and members of different origins exchange nothing ([lineage](../lineage.md)).
  `restore` prints the hash.
- **Cost.** The group does not start until the odd member is restored again or emptied.
- **Tests.** `LogIdentityTest.membersThatWereRestoredFromDifferentBackupsDoNotStart`.
- **Rerun.** `operator/03` passes.

## Retest

An independent tester (a model): On 4232225, coordinators restored from different backups elected no leader. Going back to the disks from before a restore, by a backup of them, returned every tile.
