# K103: planning cannot be stopped, and delays other users

- **Found by** an independent tester (a model).
- **How it showed.** Planning a very fine grid over scattered points took minutes, went on after a cancellation, and delayed other users' queries by up to 57 s.
- **Cause.** For each pass, the cost model visited every slice of every task. Nothing stopped a planner, a node had one queue for all of them,
  and a timeout of 15 s moved the same work to the next node.
- **Fix.** The planner checks for cancellation at each section, range, pass and placed task, and an explanation ends after 29 s. Each user has up to two
  planner threads per core for queries, and as many for explanations. A user's first plan on a node never waits for the pool's capacity. The timeout now applies only to a
  thread that makes no progress. The cost model finds a pass's slices by binary search, and of 128 passes or more places only a sample.
- **Cost.** Predictions for that many passes are rougher.
- **Test.** `DriverServiceTest`, `PlanSizeTest.plannerEndsWhenItIsCancelled` and `onlyASampleOfManyPassesIsPlaced`.
- **Rerun.** `limits/04` and `answers/03` pass, with 0.1 and 0.4 s for the small query. Their large queries are now refused for the size of their plans (K102).

## Retest

An independent tester (a model): On c6c5247, the original case passed. Over K101 to K106, 380 random masks and 39 sums, means and variances were exact, and bursts of up to 150 queries ended no node.
