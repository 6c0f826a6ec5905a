# K56: an empty catalog overwrites the intact one

- **Found by** an independent tester (a model).
- **How it showed.** Coordinators were started on empty directories, and corrected one at a time. Each real log was replaced.
- **Cause.** All groups have one id, so unrelated logs were compared by term.
- **Fix.** Every Raft request carries the log's identity, and a foreign one is rejected ([lineage](../lineage.md)).
- **Cost.** The corrected members wait until all are corrected. The Raft messages changed.
- **Tests.** `LogIdentityTest.emptyGroupNeverOverwritesTheRealLog`, also for a log of an earlier release.
- **Rerun.** `operator/12` passes.

## Retest

An independent tester (a model): On 4232225, two coordinators with an empty catalog and one with the real one elected no leader, and the real catalog stayed intact.
