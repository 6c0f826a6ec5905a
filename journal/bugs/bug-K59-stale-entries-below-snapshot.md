# K59: a former leader replicates uncommitted entries below an installed snapshot

- **Found by** an independent tester (a model).
- **How it showed.** With kills and pauses only, a query succeeded without an acknowledged tile.
- **Cause.** Ratis keeps a segment that ends after an installed snapshot, without comparing the term at the snapshot's index.
- **Fix.** `SafetyGuard` truncates the log at the snapshot's index if its entry there differs. If it is the same entry, the log is committed up to it
  and nothing is installed. At a start, `LogRecovery` deletes the segments that the snapshot covers or contradicts, which also cleans a directory of
  d6359ce.
- **Limits.** A member that applied such entries under d6359ce and has written a snapshot since stays different; nothing compares the members' states.
- **Cost.** None.
- **Tests.** `RaftSafetyTest.uncommittedEntriesBelowAnInstalledSnapshotAreNeverReplicated` and `snapshotWhoseLastEntryIsInTheLogCommitsThatEntry`,
  which fail on d6359ce; `LogRecoveryTest`.
- **Rerun.** `clock-and-log/04` passes.

## Retest

An independent tester (a model): Only read the change; found nothing.

Another independent tester (a model): On 8d12971 the original case passed once: the former leader dropped its uncommitted entries, and the grid was right.
