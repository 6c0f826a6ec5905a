# K489: a subset got the time of another axis

- **Found by** an independent tester (a model), on 16ad2224. The fix of K411 was incomplete.
- **How it showed.** After `isel(time=0, time1=0)`, or with a `time1` without a standard name, `rain` of 13 August was stored in July.
- **Cause.** xarray lists every scalar time for every variable, and `OtherTimes` required a declared time.
- **Fix.** A name such as `time1` or `time_2` counts as declared there. A measurement that lists two different such scalars is refused.
- **Failed attempts.** None.
- **Cost.** Such a subset needs `--time` even if `time` was right, since the file no longer links a variable to its axis.
- **Tests.** `OtherTimesTest.usesUndeclaredNumberedTime`, `refusesSelectedStepsOfTwoAxesUnlessEqual`.

## Retest

An independent tester (a model): On c5b43c87, the script passed, and further subsets got only the stated refusals.
