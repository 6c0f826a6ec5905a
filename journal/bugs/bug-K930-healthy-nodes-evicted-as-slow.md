# K930: healthy nodes were avoided and evicted as slow

- **Found by** the day on 243 machines, where 2% to 13% of the queries lost a node without any fault.
- **How it showed.** In a burst of 120 queries on 200 compute machines, all 914 evictions, of 42 queries, were "it is slow, and the query has waited 2100 ms for it". Over a third
  of the nodes were avoided at some time, as 3 to 11 times slower. On one machine with 24 cold nodes, 5 were avoided through three whole passes.
- **Cause.** There were three.
  - Scan time is elapsed time. On one core it includes the node's network threads, its compiler and the kernel, so a node that received much looked slow.
  - An avoided node gets no tasks. Its code thus stayed uncompiled, and it relapsed after each expiry.
  - A query that waited for one slow node evicted every slow participant, also those that had no task and no partial.
- **Fix.** Slow scans are reported to drivers only while the process gets under 40% of its cores, which each heartbeat and each
  [measurement](../slow-nodes-at-scale.md) shows, or if three comparisons make the node over 16 times slower. A participant without work is not evicted.
- **Cost.** A processor that gets its time but is 2 to 16 times slower is no longer avoided. Only stealing and second copies of tasks relieve it.
- **Tests.** `SlownessSymptomsTest.slowScansOfABusyNodeAreNotReportedToDrivers`, and in `SlowdownMeterTest` `slowScansOfANodeThatGetsItsCoreAreDismissed` and `onePauseIsDismissed`.
