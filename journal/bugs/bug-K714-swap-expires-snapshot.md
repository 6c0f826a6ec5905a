# K714: a compaction expires the latest snapshot

- **Found by** an independent tester (a model).
- **How it showed.** One retention period after a background compaction, the version of the last ingest was `invalid_query`.
- **Cause.** A swap or an adoption took its version like a commit, which starts the retention of the version before it.
- **Fix.** From level 6 those versions record no commit time. A commit in another dataset still supersedes a version, as documented.
- **Cost.** None.
- **Test.** `SwapCommandsTest.swapStartsTheRetentionOfNoSnapshot`.
