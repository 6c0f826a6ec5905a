# K237: cached selections keep query texts outside every budget (open)

- **Found by** an independent tester (a model), in the retest of [K234](bug-K234-query-text-heap.md).
- **How it shows.** A leader of 128 MiB that retains 30 queries of 1 MB runs out of heap after about 100 distinct explanations of that size, over 2,100 tiles.
- **Cause**, from the code. The key of `TileSelector`'s cache, which has up to 64 selections of over 2,048 tiles, holds the whole text.
- **Fix.** None has been tried. A digest of the text would do as the key.
- **Test.** `tests/known_bugs/scripts/k237_cached_query_texts.py`, expected to fail.
