# K250: an empty selection gave no warning once a chunk was scanned

- **Found by** an independent tester (a model).
- **How it showed.** `"where": "quality == 2.5"` gave an empty grid without the documented `EmptyResultWarning`.
- **Cause.** The warning required a `reading_count` of 0, which counts scanned readings, not selected ones.
- **Fix.** Python warns whenever the result has no slice with data. The command line promises its warning only if every tile is excluded.
- **Cost.** Selected readings that leave the grid equal to the empty one also warn. The message says so.
- **Test.** `test_empty_selection_warns`.

## Retest

An independent tester (a model): On 8c01bc3c, the fix held for 6 aggregates under 3 strategy settings, with no false warning.
