# K79: A time on an unused dimension multiplied the readings

- **Found by.** An independent tester (a model).
- **Symptom.** A composite that kept its 31-day `time` had 31 times its sum.
- **Cause.** `/time` beside `/lat` always added an axis.
- **Fix.** A time adds an axis only if another variable spans it with the coordinates. A time per scan is repeated for its lines.
- **Cost.** Such a composite needs `--time`.
- **Tests.** `TimeChoiceTest.refusesTimeOnDimensionThatNoMeasurementHas`.
- **Case.** `time_on_unused_dimension` passes.

## Retest

An independent tester (a model): On 984accf, a map with an unused time axis of two steps was refused, and one with a single step kept its acknowledgement.
