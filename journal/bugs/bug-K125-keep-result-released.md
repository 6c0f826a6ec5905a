# K125: `--keep-result` releases the result when a local write fails

- **Found by** an independent tester (a model); case `clients/05`.
- **How it showed.** After a failed download the result was released.
- **Cause.** Every failure sent `DELETE`.
- **Fix.** With `--keep-result` a failure sends nothing, and a note names the query. Without it, the result is released only once the output
  exists or has failed.
- **Cost.** None.
- **Tests.** `test_kept_result_survives_a_local_write_error`.
- **Rerun.** `clients/05` exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case; it passed.
