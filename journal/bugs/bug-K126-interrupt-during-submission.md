# K126: Ctrl-C during submission leaves the query running

- **Found by** an independent tester (a model); case `clients/10`.
- **How it showed.** An interrupt before the submission's reply left a query whose id the user never saw.
- **Cause.** Both clients could cancel only by id.
- **Fix.** They repeat the submission with its idempotency key, for about 3 s, and cancel the query that it returns.
- **Cost.** An interrupt takes that much longer while the cluster is unavailable.
- **Tests.** `KelvinClientTest.submissionWithoutAReplyIsCancelledThroughItsIdempotencyKey`,
  `test_interrupt_during_submission_cancels_the_query`.
- **Rerun.** `clients/10` exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case; it passed.
