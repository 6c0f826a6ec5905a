# K1220: a tile whose compaction never verified kept its batch uncompacted

- **Found by** the list of known issues. No real tile is known to cause it; the tests inject the failure.
- **How it showed.** With three such tiles among 64, all 64 stayed uncompacted, and the error named none of them.
- **Cause.** After `corrupt_data` or `internal`, each pass chose the same batch again. Only `too_large` halved it.
- **Fix.** These errors halve the batch too. A file that fails alone is named in the error, and later passes retry it apart from the others.
  After 32 halvings without a success the pass fails, since no single file then explains the failures.
- **Rejected, untried.** Having the task name the input: the writer and the verifier can fail outside any one chunk. Skipping the file for the term: the failure can be a compute node's.
- **Cost.** One such file splits its batch into up to 14 smaller ones, once in each term. A failure that no file causes takes up to 66 batches in each pass, instead of one.
- **Tests.** `CompactionTest.compactsAroundTilesThatNeverVerifyAndNamesOne` and `keepsATileThatNeverVerifiesOutOfLaterBatches` fail without the fix. `stopsBisectingIfEveryBatchFails` checks the bound.
