# K159: A variable got a sibling group's coordinates

- **Found by.** An independent tester (a model).
- **Symptom.** `/PM/soil_moisture_pm` had the positions of `/AM/latitude`.
- **Cause.** Plain names outranked the variable's own group.
- **Fix.** A pair in that group with the same dimensions wins, unless it is the platform's position. A pair named after its group owns it.
- **Cost.** None.
- **Tests.** `CoordinateChoiceTest.usesPairOfVariablesOwnGroupAlthoughAnotherHasPlainerNames`.
- **Case.** Its script passes.

## Retest

An independent tester (a model): On 61d18a1, the retest led to [K177](bug-K177-sibling-group-pair-ignored.md).
