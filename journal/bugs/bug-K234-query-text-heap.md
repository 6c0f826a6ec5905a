# K234: query texts take more of a coordinator's heap than is counted

- **Found by** an independent tester (a model).
- **How it showed.** Coordinators of 128 MiB retain queries of 904 kB, with a mask named "Łódź", until [K11](bug-K11-ended-queries-exhaust-heap.md)'s limit refuses one.
  A burst of 300 explanations then ends the leader with `OutOfMemoryError`. With an ASCII name it survives.
- **Cause.** One character outside Latin-1 doubles the size of a String, and the limit counts UTF-8. A heap dump had 37 texts of accepted queries, of 1.8 MB each.
  The timer that removes an ended query's slice log after 10 s referred to 8 of them, whether or not a record still had the text.
  The pending explanations had 20 bodies of 0.9 MB, which the budget for request bodies bounds.
- **Fix.** A record keeps its text as UTF-8, in arrays of 16 KiB, because G1 rounds a large array up to whole regions. Readers use
  `QuerySpecs.decodeQueryJson`: Protobuf's `getQueryJson` would store a String in the record again. The timer captures only the query's id.
- **Failed attempts.** None. Counting two bytes per character was rejected: it would lower the documented limit, and change how old log entries replay.
- **Cost.** Each use of a text decodes it. No limit or format changes.
- **Tests.** In `QueryRecordLimitTest`: `textOutsideLatin1StaysUtf8InItsRecord`, `longTextIsStoredInSmallArrays`, `leaderDoesNotRetainAnEndedQuery`.
- **Rerun.** No coordinator exits under the tester's script. About half of its 300 explanations exceed its timeout of 30 s on a busy host, as in the tester's ASCII run.

## Retest

An independent tester (a model): On 6be770c5, no coordinator exited under the original script, and multi-byte texts survived an upgrade, a restart and a restore. A larger dataset led to [K237](bug-K237-cached-query-texts.md).
