# K156: A forecast got its reference time

- **Found by.** An independent tester (a model).
- **Symptom.** A lead time of 48 h was lost.
- **Cause.** The name `time` outranked `standard_name`.
- **Fix.** A `forecast_reference_time` gives way to the valid time, or gets the `forecast_period` added.
- **Cost.** Steps become readings instead of variables `NAME_0`, `NAME_1`, ...
- **Tests.** `TimeChoiceTest.prefersValidTimeOfForecastToItsReferenceTime`.
- **Case.** Its script passes.

## Retest

An independent tester (a model): On 4d34641, three layouts of analyses kept their acknowledgements. A forecast with steps got its valid times, and its rerun was a conflict, as it must be.
