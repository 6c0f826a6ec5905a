# K233: successive crashes of executors fail a query

- **Found by** an independent tester (a model).
- **How it showed.** A query is planned for 2 of 14 compute nodes, and its tasks take over 7 s on a busy core. Twelve nodes are killed in the order of their ids,
  0.55 s apart. The query fails with `insufficient_nodes`, although two nodes are live. In both runs, 10 of the 11 evictions were crashes.
- **Cause.** `FailureLimits.recordEviction` allowed 4 evictions, and 3 more per planned node, while no task or slice ended. It counted crashed processes too.
  `Roster` fills vacancies in the order of ids, so each replacement is the next node to be killed.
- **Fix.** The first eviction of a node's incarnation is not counted. A process that has crashed cannot be evicted again, so only live ones reach the limit.
- **Failed attempts.** None.
- **Cost.** A query that stalls every executor fails up to one eviction per compute node later. One that crashes its executors is retried for as long as they are restarted,
  as it is for drivers, unless they run out of heap: `MemoryFailures` then ends it.
- **Test.** `FailureLimitsTest`, which also shows that evictions of live processes still end a query. It uses no cluster.
- **Rerun.** The tester's query succeeded in its first epoch after the 12 kills, in two runs. The script depends on timing: it also passed its one rerun without the fix.

## Retest

An independent tester (a model): On 6be770c5, a query survived 12 evictions, and queries without storage still failed in 31 to 39 s. By reading, the rewritten `FailureLimitsTest` is stricter.
