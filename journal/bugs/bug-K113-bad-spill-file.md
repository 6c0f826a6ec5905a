# K113: a read error or flipped bit in one spill file fails the query

- **Found by** an independent tester (a model).
- **How it showed.** A percentile query failed at once with `corrupt_data`, although two healthy nodes could have finished it.
- **Cause.** The driver ended the query on every error of a task or merge but `disk_full`.
- **Fix.** `corrupt_data` evicts the holder that reported it, or whose partial was being fetched, and its part is redone. It shares the
  count of K112, so an error that every node has still ends the query, with its own code.
- **Cost.** Such an error now takes six evictions of one node to surface.
- **Test.** The directed scenario `MemoryScenarios.loseSpillFiles`, which fails under 10 of 10 seeds without the fix.
- **Rerun.** `history/08` passes.

## Retest

An independent tester (a model): On 4d34641, a percentile spill file was truncated, deleted, and changed at two offsets; each time the node was evicted and the result was identical.
