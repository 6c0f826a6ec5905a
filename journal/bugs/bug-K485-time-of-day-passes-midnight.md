# K485: readings after midnight were stored a day early

- **Found by** an independent tester (a model), on 16ad2224. It is a regression from the fix of K407, and was in no release.
- **How it showed.** A track from 23:30 to 00:25 had a UTC `time_of_day` and one date. 6 of 12 readings were stored 24 hours early.
- **Cause.** `PartialTimes.addClock` added every time of day to the same date.
- **Fix.** `MidnightRollover` advances a scalar date if the start attribute confirms it. Ordered values that cross midnight without such an attribute are refused.
- **Failed attempts.** None.
- **Cost.** Without a start attribute, such a file is refused. Values in no order, or with a gap of over an hour at midnight, then stay on the stated date: [K458](bug-K458-midnight-without-start.md).
  [K500](bug-K500-subset-after-midnight.md) and [K503](bug-K503-time-flag-moves-readings.md) narrowed the rule.
- **Tests.** `PartialTimesTest.advancesSingleDateAtMidnight`, `usesStartAttributeToDetectMidnight`.

## Retest

An independent tester (a model): On c5b43c87, the script passed, but subsets, tracks of 24 hours and reordered files did not (K500, K501, K503).
