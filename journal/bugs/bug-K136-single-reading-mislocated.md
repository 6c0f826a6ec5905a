# K136: A single reading was located at another pair

- **Found by.** An independent tester (a model).
- **Symptom.** One flash was repeated at 40 events.
- **Cause.** A pair with one element counted as a scalar.
- **Fix.** It is a list if it has a dimension of its own that other variables share; those variables and times belong to it.
- **Cost.** None.
- **Tests.** `CoordinateChoiceTest.locatesSingleReadingAtItsOwnPair`, `doesNotRepeatSingleReadingAtOtherPair`.
- **Case.** Its script passes, and the real GLM file cut to one flash gives one reading.

## Retest

An independent tester (a model): The original case passes on 41ba3c1, and on 984accf single stations and profiles kept their acknowledgements.
