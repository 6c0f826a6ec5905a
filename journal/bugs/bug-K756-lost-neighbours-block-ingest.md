# Overlapping tiles of a lost segment blocked each other's ingest

- **Found by.** An independent tester (a model).
- **Symptom.** Each file failed as a possible duplicate of another, which had no readable replica.
- **Cause.** Content that had been accepted went through the duplicate rules again.
- **Fix.** From level 6 on, such an upload adds no version. Where it still does, below that level or with another length, `CommitPolicy` skips the rules for the live tile's content and metadata.
- **Cost.** None.
- **Test.** `CommitPolicyTest.lostTileIsRestoredWithoutAComparisonWithItsNeighbours`.
