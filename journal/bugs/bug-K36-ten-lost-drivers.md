# K36: ten crashes fail a query, and one query can end node after node

- **Found by** an earlier independent check (a model).
- **How it showed.** A query failed after ten lost drivers in a row without a finished slice. That limit was also all that stopped a query which exhausted each driver's heap.
- **Cause.** The leader could not tell an ordinary crash from one that the query caused.
- **Fix.** A lost driver counts only if its process lives on, and any progress, or 10 s in a queue, resets the count. A compute node's JVM runs
  `OutOfMemoryReporter` before it exits for lack of heap, which tells the leader. `MemoryFailures` fails the query that was on two such nodes, as a driver or with a
  reservation; of several, the one that came last. After the first report, the query's next driver is replaced only after 10 s, so that a second report can arrive.
- **Failed attempts.** Counting only processes whose heartbeat was not late never ended a query on a node that gets no responses (simulation seed 40).
  Without the wait of 10 s, a third node exited on a loaded machine, where a report took 2 to 4 s.
- **Not covered.** Only the heap is reported, not direct memory or a fatal error of the JVM. The executors of one query can fail together before any report. A new leader forgets the reports.
- **Cost.** A node that has run out of heap exits up to about 6 s later.
- **Test.** `QueryLifecycleTest.queryOutlivesAnyNumberOfCrashedDrivers` and `queryThatExhaustsTwoNodesFailsAndTheirEarlierQueryDoesNot`, and
  `test_query_with_a_wrong_estimate_does_not_end_node_after_node` in tests/operations.
  Its grid is 1/75°: with the reservation of K104, the plan for 1/80° exceeds the budget and is refused before it can exhaust a heap.
- **Rerun.** On three real nodes, a query was still running in epoch 15, after its driver's node had been killed 14 times.

## Retest

An independent tester (a model): On 70b88443, the count was exact after 13 kills of the driver. Kills of executors led to K233.
