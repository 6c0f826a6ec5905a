# K88: A satellite's track was preferred to the projected grid

- **Found by.** An independent tester (a model).
- **Symptom.** Concatenated GOES scenes gave 3 readings at the sub-satellite point.
- **Cause.** The grid was tried only if every pair was scalar.
- **Fix.** The grid applies whenever a variable lies on projection axes that no pair spans. A position per image owns no variable.
- **Cost.** None.
- **Tests.** `CoordinateChoiceTest.prefersProjectedGridToSatelliteTrack`.
- **Case.** `subsatellite_point_per_step` passes.

## Retest

An independent tester (a model): On 61d18a1, the retest led to [K179](bug-K179-pixel-series-at-satellite-position.md).
