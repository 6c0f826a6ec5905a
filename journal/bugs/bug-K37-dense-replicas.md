# K37: dense replicas on 200 nodes stall the driver

- **Found by** the project's own measurements.
- **How it showed.** With `disabled_optimizations`, the driver of a replicated query on 200 nodes was replaced five times ([the study](../strategy-study.md)).
- **Cause.** Each finished slice sent one call to every holder, to release its partial. With stub executors, a real driver made 134,131 calls for 722 slices, up to 9,000 in 100 ms.
  A task's report was also matched to its slices in quadratic time.
- **Fix.** If a slice has over two partials, each release goes with the next message or poll of its holder, and at once when that holder gets another partial. The same
  query now makes 15,508 calls, and at most 196 in 100 ms of its first 40 s.
- **Cost.** A node frees such a partial up to one poll later, within its query's reservation.
- **Test.** `DriverServiceTest.denseReplicasCostNoMessagePerSliceAndNode`.
- **Rerun.** Not on 200 real nodes, so another cause there is not ruled out.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 4 queries and one kill on 24 nodes; 200 nodes were not tried.
