# K457: one selected step or row was refused or moved

- **Found by** an independent tester (a model), as leads on 16ad2224. They are regressions from the fixes of K407, K411 and K412, and were in no release.
- **How it showed.** Three files were refused: a step of stations with a `date` of installation, a single time with a redundant `seconds_of_day`, and a forecast's row with `lsm`. `hour_utc = 24` moved a midnight by a day.
- **Cause.** The new rules took a selected step for a reference time.
- **Fix.** A `date` per station that lacks the measurements' time dimension is ignored. So is a time of day that repeats a single declared time. A mask or flag repeats along `valid_time`.
- **Failed attempts.** None.
- **Cost.** A scalar step of such stations is still refused: [K504](bug-K504-scalar-step-of-stations-refused.md).
- **Tests.** `PartialTimesTest.keepsSingleStepBesideDatesOfStations`, `ignoresTimeOfDayThatRepeatsSingleTime`, `ignoresHour24BesideDeclaredMidnight`; `TimeComparisonTest.usesValidTimeBesideFieldWithoutSteps`.

## Retest

An independent tester (a model): On c5b43c87, hour 24, a redundant `seconds_of_day` and `isel(time=[1])` were right, but a scalar step was refused (K504).
