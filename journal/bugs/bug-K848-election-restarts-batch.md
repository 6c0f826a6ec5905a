# K848: a new leader starts an unfinished compaction batch again (open)

- **Found by** the project's own review of its code and documents.
- **How it shows.** No batch finishes that takes longer than the time between elections.
- **Cause.** Only the leader's memory has a batch's plan and finished segments.
- **Proposed fix.** Record them in the catalog.
- **Test.** `CompactionTest.batchContinuesAfterAnElection` is expected to fail.
