# K503: `--time` moved readings to the next day

- **Found by** an independent tester (a model), on c5b43c87. It is a regression from the fix of K485, and was in no release.
- **How it showed.** With `--time time_of_day`, a daily file in the order 18:06 to 23:36, 00:06 to 17:36 had 36 of 48 readings a day late.
- **Cause.** The flag applied a rollover that no start attribute confirmed, and any decrease of over 12 hours could count as midnight.
- **Fix.** An unconfirmed rollover is refused with the flag too. A confirmed one needs a step of at most an hour across midnight, and no `time_coverage_end` before it.
- **Failed attempts.** None.
- **Cost.** These files, which 835affc9 read correctly with that flag, need `--time 'time_of_day=UNIT since DATE'`. A track across midnight with a longer gap, or without a start attribute, needs a date per reading for exact times. A rerun with the new option needs `--replace`.
- **Tests.** `PartialTimesTest.refusesSingleDateWithUnconfirmedRollover`, `refusesRolloverAfterEndAttribute`.

## Retest

An independent tester (a model): On be5af27e, the triggers were refused, but the check of the end was incomplete (K526).
