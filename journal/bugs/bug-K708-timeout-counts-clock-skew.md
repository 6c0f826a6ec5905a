# K708: an election under clock skew fails a query for a timeout that has not elapsed

- **Found by** an independent tester (a model).
- **How it showed.** With followers 400 s ahead, a query with `timeout_seconds=300` failed 1.5 s after its submission, at the election.
- **Cause.** Its age was one leader's wall clock less another's. The queue's order used the same difference.
- **Fix.** From feature level 6 the record has the catalog's running time, and `ActiveQuery.getAgeMillis` serves both uses. Time without a leader therefore counts little or not at all.
- **Test.** `HttpApiTest.timeoutIgnoresTheNextLeadersWallClock`.
