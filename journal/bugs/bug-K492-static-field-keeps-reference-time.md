# K492: a field without steps kept a forecast at its reference time

- **Found by** an independent tester (a model), on 16ad2224. The fix of K432 was incomplete.
- **How it showed.** Beside `lsm(time, lat, lon)`, the steps of `t2m` became components at the unmarked reference time.
- **Cause.** `valid_time` was ignored if any measurement lacked its dimensions.
- **Fix.** Masks and flags repeat for each step. Another measurement without steps causes a refusal, unless `--variables` selects only one kind.
- **Failed attempts.** None.
- **Cost.** A file with both kinds needs `--time` or `--variables`. Stored tiles need `--replace`.
- **Tests.** `TimeComparisonTest.usesValidTimeBesideFieldWithoutSteps`.

## Retest

An independent tester (a model): On c5b43c87, the script passed, and cfgrib's layouts were read as by 835affc9.
