# K90: The pair that `coordinates` names was ignored

- **Found by.** An independent tester (a model).
- **Symptom.** Readings were 0.2 degrees from their corrected positions.
- **Cause.** Plain names outranked the attribute.
- **Fix.** A pair that at least half of the variables list wins over an unlisted one. Otherwise the variables that list it are skipped, with
  a warning that names it.
- **Cost.** Those variables need `--variables`.
- **Tests.** `CoordinateChoiceTest.usesPairThatCoordinatesAttributeNames`.
- **Case.** `second_coordinate_pair` passes.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
