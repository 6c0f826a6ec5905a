# K101: one `kelvin explain` of an oversized query kills every compute node

- **Found by** an independent tester (a model).
- **How it showed.** `explain` of a global median at 0.001° exhausted the heap of the node that planned it, and the retries did the same to the others.
- **Cause.** Only a submission checked the result's size and the number of blocks, and the planner allocates arrays per block.
- **Fix.** An explanation gets the same checks, other than that of a forced strategy, which it explains.
- **Failed attempt.** A node also explained one query at a time, because `PlanMemory` does not count those plans. One slow explanation, and its
  client's repeats, then delayed those of every other user by 15 to 30 s. That was worse than the burst that it guarded against, and is undone.
- **The rest.** An explanation now reserves its plan's memory like a driver, waits for it, or is refused (K102, K35). Each user has planner threads of their own (K103).
- **Cost.** An explanation builds the accumulator layout on the leader.
- **Test.** `HttpApiTest.queryThatFitsUnderNoStrategyIsNotExplained`.
- **Rerun.** `limits/01` passes.

## Retest

An independent tester (a model): On 4d34641 and 057e3dc, explaining a query that is refused only for its forced strategy still killed all three compute nodes (3 of 3 runs). The fix's queue was a regression, in which small explanations behind a slow one took 15 s or got 504; after 41ba3c1 removed it, they took at most 0.2 s, but nothing bounds concurrent explanations again.

The queue is undone, and the tester's script for it passes on 057e3dc.

An independent tester (a model): On c6c5247, the original case passed. Over K101 to K106, 380 random masks and 39 sums, means and variances were exact, and bursts of up to 150 queries ended no node.

An independent tester (a model): Reviewed 2310de8, which coarsens the grid of the wrong-estimate test so that its plan is admitted, and found the test as strict as before.
