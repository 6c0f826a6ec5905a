# K214: readers of a lost slice of a masked query block other masked results

- **Found by** an independent tester (a model), in the retest of [K209](bug-K209-relay-permits.md).
- **How it showed.** While 32 requests waited for a slice of a query of 700 kB, the chunks and metadata of every result whose query exceeds
  4 KiB waited for the whole recomputation.
- **Cause.** A request kept its share of the budget for query texts until its chunk had arrived, although only finding the chunk needs the text.
- **Fix.** It releases the share once it has found the chunk. A preview needs the schema to the end, and keeps its share.
- **Cost.** None.
- **Test.** `HttpApiTest.requestsThatWaitForAChunkHoldNoBudgetForTheQueryText`.
- **Rerun.** In the tester's script, the intact reads took at most 0.31 s.

## Retest

An independent tester (a model): On 1bbe9eb6, the intact reads took 0.03 s.
