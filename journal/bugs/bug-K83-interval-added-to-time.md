# K83: An interval named delta_time shifted a grid's times

- **Found by.** An independent tester (a model).
- **Symptom.** 1 to 3 January became 2 to 4 January.
- **Cause.** Any time that shared no dimension with the coordinates counted as a reference time.
- **Fix.** `delta_time` is added only if its description says so, or it has a dimension of the coordinates.
- **Cost.** None.
- **Tests.** `TimeChoiceTest.doesNotAddTimeStepToAxisOfGrid`.
- **Case.** outputs/04 passes.

## Retest

An independent tester (a model): On 6ef95f9, a matchup's `delta_time` was added to each point's own time, which d6359ce read correctly. It passes on 984accf.
