# K138: NaT was aggregated as -9.2e18

- **Found by.** An independent tester (a model).
- **Symptom.** A mean of 15 was -3.07e18.
- **Cause.** Only the time coordinate knew xarray's marker.
- **Fix.** -2^63 is missing in every int64 time or duration.
- **Cost.** None.
- **Tests.** `TimeChoiceTest.makesNotATimeMissingInMeasurement`.
- **Case.** Its script passes.

## Retest

An independent tester (a model): The original case passes on 41ba3c1; no variants were tried.
