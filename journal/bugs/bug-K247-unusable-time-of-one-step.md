# K247: one step with an unusable time got the file's start time

- **Found by** an independent tester (a model).
- **How it showed.** After `isel(t=1)`, a file with `time_utc = "01-JAN-2020 03:00:00"`, or with `mjd` without units, was stored at `time_coverage_start`. With two steps it was refused.
- **Cause.** The fix of [K241](bug-K241-text-time-of-one-step.md) ignored numbers, and text that it could not parse.
- **Fix.** Such a time is refused, whether it is listed or only in the coordinates' group. The same holds beside a text `start_time`, and for a listed text beside date fields. The error names the variable and `--time`.
- **Failed attempts.** None.
- **Cost.** A file with an unrelated scalar such as a numeric `timestamp` needs `--time`. An unlisted scalar with the units of a duration is still ignored, unless its name has `offset`.
- **Tests.** `SingleStepTimeTest.refusesUnusableTextOfSingleStep`, `refusesNumberWithoutUnitsOfSingleStep`, `refusesStartTextBesideTimeOfStep`, `refusesDateFieldsBesideTextTimeOfDay`.

## Retest

An independent tester (a model): On eb023f09, the original case passed. Variants led to K263, K266 and K267.
