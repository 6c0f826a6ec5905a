# K210: the slices of accepted queries exhaust the coordinators' heap

- **Found by** an independent tester (a model).
- **How it showed.** A burst of 36 medians of 31,237 slices each, whose results were not released, ended coordinators of 96 MiB after 22
  results. They ran out of heap again after a restart.
- **Cause.** The budget of [K11](bug-K11-ended-queries-exhaust-heap.md) is checked at acceptance, when a query has no slices yet.
- **Fix.** The driver states its plan's number of slices when it asks for memory. The leader first reserves 300 bytes for each, out of a
  quarter of its heap (`SliceBudget`). A query that does not fit stays queued with a reason, and one that can never fit is refused.
  Checkpoints and progress reports carry the number, so a new leader knows the reservations. A query that has run never waits for one again.
- **Rejected.** Waiting without a timeout: a waiting query's plan holds compute memory that another query, or the recomputation of a result
  that is being downloaded, can need. Charging the slices to the budget of K11: the texts of queued queries could fill it, and none would start.
- **Cost.**
  - Waiting queries fail as `refused` once none of them has started for 5 minutes, even if running queries hold the budget. They start in
    the order of their next request, not of their acceptance.
  - A single result of over one slice per 1,200 bytes of heap is refused: 83,886 slices at 96 MiB, and about 1.8 million by default.
  - Four messages, two of them in the catalog, have a new field, `planned_slice_count`; old logs replay as before.
- **Limits.** If a burst's texts fill the budget of K11 before its slices fill theirs, records take half the heap. The leader's further
  copies of a running query's slices are not charged. A query that got memory just before an election, and has no checkpoint, counts only
  from its next report. A catalog that already exceeds the heap needs a larger `--coordinator-memory`.
- **Test.** `SliceBudgetTest`.
- **Rerun.** No process exits. Without releases, 2 queries succeed and 34 are refused after 5 minutes. If each result is released, all 36
  succeed. The bound also holds across two restarts of all coordinators.

## Retest

An independent tester (a model): On 1bbe9eb6, the fix held for 8 large medians at 96 MiB, with kills of the leader and of drivers. The refusal after five minutes was not tried.
