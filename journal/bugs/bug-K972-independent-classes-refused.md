# K972: independent classes are refused as repeated readings

- **Found by** a test of the fix of [K840](bug-K840-shared-readings-count-twice.md).
- **How it shows.** Two rasters of independent classes with shares of 10%, 75% and 15% overlap in 500 cells, of which about 40% differ. The second is a `conflict`, with the advice to remove those readings.
  With the most frequent class first, it is accepted with a warning. Land cover, cloud types and signed values with a mode of 0 have this distribution.
- **Cause.** `RepeatedReadings.areRepeated` takes every equal value between the minimum and the maximum as evidence of a repetition.
- **Fix.** The join also reports how many readings would be equal if they were paired at random, leaving out each one's own partner, so that continuous values give 0. Equal values are no
  evidence if at least 16 readings differ, and at least 3/4 of the number that chance predicts: Cohen's kappa is then at most 0.25.
- **Rejected.** Subtracting the chance count from the equal count: a repetition of such classes with 20% of corrections would be accepted.
- **Limits.** Different products of one scene are correlated, and stay a conflict.
- **Tests.** `RepeatedReadingsTest.independentClassesWithAnInteriorModeAreNoConflict`, `TileComparerTest.chanceEqualCountFollowsFromTheValuesOfTheSharedReadings`.
