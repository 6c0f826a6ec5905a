# K233: successive crashes of executors fail a query (open)

- **Found by** an independent tester (a model).
- **How it shows.** A query is planned for 2 of 14 compute nodes, and its tasks take over 7 s on a busy core. Twelve nodes are killed in the order of their ids,
  0.55 s apart. The query fails with `insufficient_nodes`, although two nodes are live. In both runs, 10 of the 11 evictions were crashes.
- **Cause.** `FailureLimits.recordEviction` allows 4 evictions, and 3 more per planned node, while no task or slice ends. It counts crashed processes too.
  `Roster` fills vacancies in the order of ids, so each replacement is the next node to be killed.
- **Fix.** None has been tried. The limit also ends a query that itself crashes its executors, so crashes cannot simply be left out.
- **Test.** `FailureLimitsTest`, which is expected to fail. It shows only the limit, without a cluster.
