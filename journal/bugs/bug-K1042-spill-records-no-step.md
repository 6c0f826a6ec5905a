# K1042: a long spill of percentile values counted as a stall

- **Found by** an independent reviewer (a model), by reading.
- **How it showed.** In a unit test, a spill of 31 pieces recorded no step. A node without steps is evicted after about 5 s. That was not run on a slow disk.
- **Cause.** `SharedBlock.spillStripes` copies all values of a block, which can be gigabytes, and did not report its progress.
- **Fix.** It records a step for each piece, which also ends the spill of a query that has ended. Values that were already on disk are still copied once.
- **Cost.** None. **Failed attempts.** None.
- **Test.** `SharedBlockTest.spillRecordsAStepForEachPiece`.
