# K1020: selecting a large query's files stalled the leader, and was repeated

- **Found by** two independent testers (models), by reading; measured with `LargeCatalogBenchmark`.
- **How it showed.** With 10 million tiles in 8.9 million segments, see [the measurements](../leader-events.md).
- **Cause.** One event selected all tiles and segments, checked the base's tiles, and sampled every file for the regions. A footprint query also decoded each tile's details. A selection took 8 bytes
  a segment, so two of the whole archive exceeded the cache, which also kept only 64, and none across a repack. A snapshot copied a reference per segment and encoded all replica sets on the loop,
  and a pass over a node's replicas loaded every segment.
- **Fix.** These reads are `StepwiseRead`s with a `WorkBudget`, and `ReadQueue` runs one step per event. A selection has versions and blob ids, which no repack changes, as differences.
  Snapshots share the leaves of segments and the array of sets. A leaf remembers its replica sets. `SlowEventMonitor` logs any event over 100 ms.
- **Found with that log,** on a restored catalog whose storage nodes were down: one `LocateTiles` for a whole window, and batches of 4,096 decoded segments. Both now take 256 files per event.
- **Test.** `StepwiseListingTest`, of which four cases fail without the budget and the shared leaves; `ReadQueueTest`; `SlowEventMonitorTest`.
- **Cost.** 4 bytes per segment after the first pass over replicas. A coordinator has a thread that wakes every 50 ms.
