# K169: a query fails on a faulty node while the healthy one is busy

- **Found by** an independent tester (a model). The report is lost; this entry is based on the fix and its tests.
- **How it showed.** A query failed because it was granted a node that could not read tiles or spill, while the healthy node was busy.
- **Cause.** The leader granted any node with free memory, even one that had just failed the query. One node's read failures could
  use up a task's failure timeout.
- **Fix.** A driver names the nodes that have failed it when it reserves memory. The leader grants them only if the others could not
  hold the query even when idle. While the tiles have live replicas, a node that alone cannot read them is evicted, and its failures
  are forgotten.
- **Cost.** The query waits for the healthy node. If no node can read a tile, up to two readers are replaced before `data_unavailable`.
  `ReserveMemoryRequest` has a new field.
- **Tests.** `FaultyNodeTest`, `AdmissionTest.queryWaitsForBusyNodesInsteadOfTakingOneThatItExcludes` and
  `excludedNodeIsGrantedIfNoOtherCouldHoldTheQuery`, and the directed scenario `separateReaderDuringLongQuery`.

## Retest

An independent tester (a model): Reviewed 6a090f4: the scenario is as strict in form, but passes with this fix's handling of readers disabled. `FaultyNodeTest` fails then.

An independent tester (a model): On bdb5c62f, 33 percentile queries under faults of spills or reads gave the same bits.
