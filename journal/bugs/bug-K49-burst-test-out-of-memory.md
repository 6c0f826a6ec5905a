# K49: the burst test ran out of memory

- **Found by** a run of the tests of 846ce79.
- **How it showed.** `test_burst_whose_plans_exceed_the_heap_completes` once found a node out of memory, in unreleased code.
- **Cause.** Not reproduced on released code. [The heap dumps of that code](../heap-bounds.md) showed plans beside full accumulators (K35), uncounted first
  pages of tiles, and allocations of the executor (K104 to K107).
- **Fix.** Those of the bugs named.
- **Test.** That test.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 16 queries, 32 explanations and one kill.

The test passed once more on 7f253df8, on a loaded machine. The code that failed was never released, so no other cause could be examined.
