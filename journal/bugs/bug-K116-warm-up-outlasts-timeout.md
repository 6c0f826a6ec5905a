# K116: a full stop and start fails accepted queries

- **Found by** an independent tester (a model).
- **How it showed.** 4 of 4 accepted queries failed with `insufficient_nodes`, while the only compute node was still warming up.
- **Cause.** The leader waits 15 s for a compute node. The warm-up takes up to 20 s, and came before the first heartbeat.
- **Fix.** A compute node registers first, and is `starting` during its warm-up. The 15 s do not run meanwhile, unless the node has died in five
  consecutive warm-ups.
- **Cost.** A node becomes live up to one heartbeat interval, 0.4 s, after its warm-up.
- **Tests.** `QueryLifecycleTest.queryWaitsForAComputeNodeThatWarmsUp`, `queryWaitsForAComputeNodeThatIsRestartedDuringItsWarmUp` and
  `queryFailsIfTheOnlyComputeNodeDiesInEachWarmUp`.
- **Case.** operator/05 failed just before the fix. It and history/02 now pass, once each; in operator/05 the node was live after 23 s.

## Retest

An independent tester (a model): On 8d12971 an accepted query survived a kill of all nodes followed by a leader change during the warm-up, and another waited 30 s for a warming node. A query still failed explicitly when the only compute node was restarted again during its warm-up (2 of 2 runs).

The first fix took one interrupted warm-up for a crash loop; it now takes five. Queries therefore wait for up to four more warm-ups of a node
that never becomes live. The script of that case passed once on real processes, and was replaced by the unit test. No tester has tried this change.

An independent tester (a model): On c59ad42c, the fix held for 2, 4 and 7 starts in a row.
