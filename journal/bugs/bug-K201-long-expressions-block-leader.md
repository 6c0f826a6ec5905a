# K201: checking a query of long expressions blocks the leader's event loop

- **Found by** an independent tester (a model).
- **How it showed.** 20 valid queries of 209 kB, each with 192 expressions of about 1,000 nodes, delayed another user's query by 19 s, and
  heartbeats failed.
- **Cause.** The event loop parsed each query three times: on receipt, to size it, and to list its tiles. Every hash of an operation traversed
  its subtree, and the layout compared each pair of inputs through their common prefix.
- **Fix.** An operation stores its hash, and compares that first. The leader sizes the query that it has parsed, and lists tiles from the
  dataset and grid alone. A worker parses queries over 8 KiB, one at a time, so other events run between their checks.
- **Limits.** A query over 8 KiB waits for the long ones that arrived before it. The event loop still builds each layout, in linear time.
- **Cost.** Two thread switches for a query over 8 KiB.
- **Tests.** `LayoutCostTest.layoutDoesNotTraverseEachPairOfLongExpressions`, `HttpApiTest.longQueriesAreParsedOneAtATimeOffTheEventLoop`.
- **Rerun.** In one run each on a heavily loaded machine, the leader's loop used 2.2 s of CPU time instead of 16.5, and the other user's query
  ended after 4.1 s instead of 24.7. No heartbeat failed during the burst.

## Retest

An independent tester (a model): On 194b8e2d, the fix held for 30 queries and 4 elections during bursts.
