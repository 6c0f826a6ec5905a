# K360: a storage node with an expired certificate counted as a replica

- **Found by** an independent tester (a model).
- **How it showed.** Both tile counts stayed 0. After the loss of another storage node and a restart of the compute node, a query failed.
- **Cause.** The certificate fault affected only the state's name and one metric.
- **Fix.** Such a node counts neither in the two tile counts, nor in the check before the removal of a dead node.
- **Not changed.** Repair, placement, drains and trimming treat the node as before, so that a simultaneous expiry or a wrong clock moves and deletes nothing.
  Its tiles are copied elsewhere only if it is stopped or drained. Trimming still relies on its copy if the leader can verify that over an open connection.
- **Test.** `UnverifiedReplicaTest.certificateFaultsCountAsMissingReplicasAndMoveNoCopy`.
- **Rerun.** 24 of 48 tiles were under-replicated after the expiry. After the second fault 6 were unavailable, and the query failed.

## Retest

An independent tester (a model): On cd603f6c, the script passed, and draining, removing and erasing the node kept every reading.
