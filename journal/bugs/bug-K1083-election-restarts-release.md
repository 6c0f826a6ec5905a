# K1083: a new leader reads a swap's segments again before the release (open)

- **Found by** a developer (a model), while fixing [K848](bug-K848-election-restarts-batch.md).
- **How it shows.** While reading every copy of a swap's segments takes longer than the time between elections, its inputs are kept. Later batches wait once those hold the space of compaction.
- **Cause.** The [rule of deletions](../deletion-rule.md) needs copies that were read for this decision, and a decision ends with its term.
- **Rejected, untried.** Recording the reads in the catalog, or on the storage nodes. A release could then rely on a read from before an outage of any length, which weakens the rule.
  A limit on the age of such reads would bound that, but would still accept a read that an earlier decision has made.
  Releasing single inputs gains little, since each has chunks in many segments.
- **Test.** `CompactionTest.inputsAreReleasedAlthoughReadingTheSegmentsOutlastsATerm` is expected to fail.
