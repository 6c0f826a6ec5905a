# K432: a forecast was stored at its unmarked reference time

- **Found by** an independent tester (a model) as a lead, in the retest of [K356](bug-K356-projected-daily-grid-refused.md). A developer (a model) reproduced it.
- **How it showed.** If `time` lacked the standard name `forecast_reference_time`, 24 hourly steps with `valid_time(step)` became 24 components at `time`.
  One selected step, and a series of runs, got the reference time too. Files with cfgrib's own attributes were right.
- **Cause.** Only that standard name identified a reference time, and times within a day of a grid's step counted as those of its bands.
- **Fix.** `valid_time` applies if it equals `time + step`, and a step is positive. If `time` then has the standard name `time`, the file is refused.
  Without a step variable, an undeclared `valid_time(step)` beside a scalar `time` is refused.
- **Failed attempts.** None.
- **Cost.** A rerun over such a file needs `--replace`. In the comparison of [K430](bug-K430-plain-track-outranks-measurements.md), 300 descriptions change, all
  of such forecasts, from the reference time or a refusal to `valid_time`.
- **Tests.** `TimeComparisonTest.usesValidTimeThatEqualsTimePlusStep`, `refusesConflictingFinerNumber`.

## Retest

An independent tester (a model): On 16ad2224, forecasts and their subsets got `valid_time`, except that of K492.
