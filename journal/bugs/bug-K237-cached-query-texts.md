# K237: cached selections keep query texts outside every budget

- **Found by** an independent tester (a model), in the retest of [K234](bug-K234-query-text-heap.md).
- **How it shows.** A leader of 128 MiB that retains 30 queries of 1 MB runs out of heap after about 100 distinct explanations of that size, over 2,100 tiles.
- **Cause**, from the code. The key of `TileSelector`'s cache, which has up to 64 selections of over 2,048 tiles, holds the whole text.
- **Fix.** The key is the text's SHA-256. Three more structures of the kind were found by reading:
  - The same cache could hold 128 MiB of tile handles in any heap, and did not count a grid's time steps, of up to 800 kB. Both now take at most 1/16 of the heap.
  - The cache of result schemas did not count time steps either.
  - `MemoryFailures` kept a failed query, with its text, for 15 s. It now keeps only the query's nodes.
- **Failed attempts.** None.
- **Cost.** Each page of tiles hashes the text. A heap below 2 GiB caches fewer large selections.
- **Test.** `TileSelectorTest.cachedSelectionDoesNotRetainTheQueryText`. The three further changes have no test of their own.
- **Rerun.** No coordinator exits under the tester's script: 30 retained queries and 118 explanations of 1 MB.

## Retest

An independent tester (a model): On 11c081f0, coordinators of 128 MiB survived 30 retained queries and 120 explanations of 1 MB, and 80 with about 98,000 time steps.
