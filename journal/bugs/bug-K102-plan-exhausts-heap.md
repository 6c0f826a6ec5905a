# K102: one plan exhausts the heap of each node that makes it

- **Found by** an independent tester (a model).
- **How it showed.** A very fine grid over tiles of scattered points built a plan larger than the heap. Each node that planned or explained it exited.
- **Cause.** A task keeps 12 bytes for each slice that it reaches, and was charged 350 bytes in all. Blocks, slices, partials and coverage were not charged.
- **Fix.** The planner reserves each allocation through `PlanningControl` before it makes it, and the driver's state before it starts (`PlanSize`;
  the table is in [strategies](../../docs/strategies.md#memory-and-admission)). A plan that cannot grow now returns its memory and waits at its old position.
  One over 4 MiB plus 7/8 of the accumulator memory is refused; a lower bound on its pairs does that before the blocks are visited. K35 has the budget,
  and K36 the guard against a wrong estimate.
- **Failed attempt.** Charging the coverage sets as they were stored refused a million full-size tiles on nodes of 64 MiB, at 141 MB. They are now
  run-length encoded as the query runs, and finished tasks are dropped before the next window is cut, so that plan fits.
- **Cost.** A plan that has to wait after it has begun is made twice. A global median at 0.0025° has 210,000 slices, and is refused on nodes of 256 MiB.
  The bytes per slice are from a class histogram of that query; the other sizes are counted from the classes.
- **Test.** `PlanSizeTest`, and `test_plan_larger_than_the_heap_is_refused` in tests/operations.
- **Rerun.** `limits/03` and `answers/05` pass: both queries are refused with their sizes, and no node exits.

## Retest

An independent tester (a model): On c6c5247, the original case passed. Over K101 to K106, 380 random masks and 39 sums, means and variances were exact, and bursts of up to 150 queries ended no node.
