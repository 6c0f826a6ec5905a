# Leads on queries, and their outcomes

Testers and a reviewer (models) listed these from reading the code. Each was tried in a unit test, with fake nodes, or on real processes, except where the table says otherwise.

| Lead | Outcome |
|---|---|
| A spill of percentile values counts as a stall | Real: [K1042](bugs/bug-K1042-spill-records-no-step.md) |
| Each fetch of a partial lists all pieces | Real: [K1043](bugs/bug-K1043-fetch-lists-all-pieces.md) |
| A slice's percentile values must fit on one disk, and nothing checks that before the scan | True by reading, and not run at that size. The query fails as `disk_full`, and the limit is now documented. A check would refuse queries that fit: the planner knows neither what a filter keeps, nor how many values repeat. Lifting the limit needs a selection across nodes |
| The disk cache's table is walked on the event loop | Real: [K1044](bugs/bug-K1044-disk-cache-stalls-loop.md) |
| A tiny query was predicted to take 203 s | Real: [K1045](bugs/bug-K1045-tiny-query-spoils-predictions.md) |
| Percentiles with footprints send more rows than they are charged for | Real: [K853](bugs/bug-K853-uncharged-compute-memory.md) |
| A query waits for another user's identical one while that waits for plan memory | Not so: `IdenticalQueriesTest.queryDoesNotInheritAnotherUsersWaitForPlanMemory` passes without a change |
| A recomputation on a compacted dataset discards the lost slices, and its next driver gets incomplete block counts | No longer reachable. Since [K760](bugs/bug-K760-recomputed-chunk-503.md) it keeps the plan hash, and hence the slices; see `SliceRecoveryTest.readerKeepsWaitingForARecomputationInAnotherLayout` |
| A query's timeout counts clock skew | Already fixed: [K708](bugs/bug-K708-timeout-counts-clock-skew.md) |
| A recomputation counts as its user's query | Already fixed: [K709](bugs/bug-K709-recomputation-counts-as-query.md) |
| An earlier driver's error ends a new leader's recomputation | Real: [K1041](bugs/bug-K1041-earlier-driver-ends-recomputation.md) |
| Many lost slices stall the leader | Already fixed, and no test of it is expected to fail: [K514](bugs/bug-K514-lost-slices-stall-leader.md), `ManySlicesTest` |
