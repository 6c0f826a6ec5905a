# K30: the manual contradicted itself and the product

- **Found by** an earlier independent check (a model), which listed the contradictions X13 to X20.
- **Cause.** The pages were changed separately.
- **Fix.**

  | Contradiction | Settled by |
  |---|---|
  | 48 nested parentheses were refused | The product: the parser counted the outermost expression as a level |
  | Faults only delay a query, but ten lost drivers failed it | The product: [K36](bug-K36-ten-lost-drivers.md) |
  | Revocation is at once, but not for URLs and `/metrics` | The product for URLs; the text for `/metrics`, where [no fix is possible](bug-K46-access-after-revocation.md) |
  | `/metadata` before a plan is 503 or 409 | The text: 503 while the query is active, and 409 once it has ended |
  | Dataset names have 128 or 255 characters | The text: 128. The larger limit is an inner check that no request reaches |
  | `max_queue_length` counts waiting queries, or running ones too | The text: both |
  | `cache` covers stored results | The text: results are never reused |
  | Tiles are copied after 5 s in all, or 5 s after a node counts as dead | The text: the latter |
  | After log damage, empty the data directory or remove `raft/` | The text: remove `raft/` |
  | No file stays after two minutes; results are exact whichever nodes fail | The text names the retention periods of that check, and the error beyond the tolerance |
- **Cost.** None.
- **Test.** `ExpressionTest.acceptsExactlyTheDocumentedNesting`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 27 steps of the README and the manual; one named an aggregate that the tester's query lacked. docs/operations.md was not among them.
