# K709: the recomputation of a lost slice counts against its user's `max_queries`

- **Found by** an independent tester (a model).
- **How it showed.** A user with `max_queries=1` and no running query was refused while a result of theirs was recomputed.
- **Cause.** The check of the queue's length counted every active entry.
- **Fix.** It omits recomputations, as cancellations and timeouts do.
- **Test.** `SliceRecoveryTest.recomputationIsNoQueryOfItsUser`.
