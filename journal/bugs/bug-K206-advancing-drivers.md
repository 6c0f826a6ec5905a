# K206: eleven pauses of its drivers fail a query that advanced after each

- **Found by** an independent tester (a model), on 25a9bd1, in a retest of [K36](bug-K36-ten-lost-drivers.md).
- **How it showed.** A long query's driver was paused for about 3 s at a progress of 0.6, and so was each successor after it had advanced.
  At the eleventh pause the query failed as "without any progress".
- **Cause.** Only a new maximum of progress reset the count of failed drivers, but a new driver first repeats the work that was lost.
- **Fix.** The limit of 10 counts from the last report in which a driver exceeded its own previous one. Progress that a driver inherits is no advance.
- **Not covered.** A query that itself stalls every driver at the same point looks the same, and must end. A query therefore still fails after 100 drivers
  have stalled on surviving processes without a new maximum or a finished slice.
- **Cost.** Such a query stalls 100 drivers instead of 10.
- **Tests.** `QueryLifecycleTest.queryOutlives99StalledDriversThatAdvanceBelowItsGreatestProgress` and `progressThatADriverInheritsIsNoAdvance`.
- **Rerun.** In the tester's script, the query succeeded after 16 pauses.

## Retest

An independent tester (a model): On 194b8e2d, a query gave the same bits after 24 pauses of its driver and 2 of the leader.
