# K1103: a rounded copy of a long series of few pixels counted twice

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** A cube of 2 × 2 pixels, 3,000 steps and one missing value was accepted again after its longitudes were wrapped in float32, or its latitudes rounded to 4 decimals.
- **Cause.** The spacing was estimated from the extent and the count of all readings, so the steps lowered the tolerance below that rounding, and the copy looked like a complement.
- **Fix.** The spacing is measured, as for [K974](bug-K974-narrow-series-refused.md).
- **Cost.** Up to one more pass over the coordinates of such a tile, if the pair may share readings.
- **Tests.** `TileComparerTest.roundedCopyOfALongSeriesOfFewPixelsSharesAllReadings`.
- **A second tester (a model)** showed it for stations that report at different times. Two tiles with one position per time now get the full tolerance: `roundedCopyOfStationsWithAlternatingTimesSharesAllReadings`.
