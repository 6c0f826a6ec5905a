# K501: midnight was missed despite an exact start

- **Found by** an independent tester (a model), on c5b43c87. 835affc9 stored all readings at the start.
- **How it showed.** A track from 12:00 to 12:00 with a scalar date had 12 of 25 readings a day early.
- **Cause.** `MidnightRollover` kept the stated date for every order of values that it did not recognize.
- **Fix.** The refusal of [K500](bug-K500-subset-after-midnight.md).
- **Failed attempts.** None.
- **Cost.** As for K500.
- **Tests.** `PartialTimesTest.refusesSingleDateWithUnconfirmedRollover`.

## Retest

An independent tester (a model): On be5af27e, the triggers and a track of 30 hours were refused, but not one in `seconds of day` (K529).
