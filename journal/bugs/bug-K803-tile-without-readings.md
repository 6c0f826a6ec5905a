# K803: Tiles without a measurement or a valid position were acknowledged

- **Found by.** An independent tester (a model), find clients/16 and a lead.
- **How it showed.** Kelvin's own output with a `best` of `lat` and `lon` became a tile of only positions.
- **Cause.** `VariableOwners` gave each variable to any pair with a further dimension, and nothing checked the outcome.
- **Fix.** Such a pair on the chosen axes owns only the variables that list it. A file whose measurements are all skipped, or that has no valid latitude, longitude or time, is refused.
- **Cost.** A granule without any position now gives exit status 2.
- **Tests.** `ValidReadingsTest.keepsVariablesBesideSampledPositions`, `refusesFileWhoseMeasurementsAreAllSkipped`, `refusesFileWithoutValidCoordinate`.
