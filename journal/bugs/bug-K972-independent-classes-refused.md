# K972: independent classes are refused as repeated readings (open)

- **Found by** a test of the fix of [K840](bug-K840-shared-readings-count-twice.md).
- **How it shows.** Two rasters of independent classes with shares of 10%, 75% and 15% overlap in 500 cells, of which about 40% differ. The second is a `conflict`, with the advice to remove those readings.
  With the most frequent class first, it is accepted with a warning. Land cover, cloud types and signed values with a mode of 0 have this distribution.
- **Cause.** `RepeatedReadings.areRepeated` takes every equal value between the minimum and the maximum as evidence of a repetition.
- **Proposed fix.** Compare the equal count with the one that the two distributions give by chance. The comparison does not report those yet.
- **Test.** `RepeatedReadingsTest.independentClassesWithAnInteriorModeAreNoConflict` is expected to fail.
