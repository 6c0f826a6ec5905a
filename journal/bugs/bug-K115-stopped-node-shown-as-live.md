# K115: a rolling restart fails queries

- **Found by** an independent tester (a model).
- **How it showed.** For 2.3 s after SIGTERM the status showed the old process as `live`, so the documented procedure restarted every compute node at
  once.
- **Cause.** Only the failure detector told the leader of a stop.
- **Fix.** A stopping node reports that, and the leader counts it as dead. Its repair grace ends as late as after a crash, and the move of its
  drivers does not count as their failure.
- **Failed attempts.** The first fix changed only the state's name in the status. A tester (a model) found that `remove-node` then refused a node
  that was shown as `dead`, and that its tiles still counted as replicas.
- **Cost.** A shutdown takes up to 1 s longer if no leader answers. After SIGKILL, or if the report is lost, the status is still late by 2.3 s.
- **No fix is possible** for that delay: a killed process reports nothing, and only a timeout tells its silence from a slow link. The procedure in the manual
  waits for the new `pid`.
- **Tests.** `RepairProgressTest.drainIsRefusedIfTheRemainingNodeHasReportedItsStop` and `stoppedNodeIsNoReplicaAndCanBeRemovedAtOnce`, and `NodeStopTest`.
- **Case.** operator/02 passes.

## Retest

An independent tester (a model): On 665d2ec, `remove-node` after SIGTERM was refused, and the stopped node's tiles counted as replicas. On ee343f2 that passes, and two rolling restarts, drained and not, failed no ingest and none of 847 queries.

The tester's script for `remove-node` after SIGTERM passes with the second fix.
