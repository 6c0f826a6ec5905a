# K179: A series of one geostationary pixel was put at the satellite's position

- **Found by.** An independent tester (a model).
- **How it showed.** 0 N 75 W instead of 27.5 N 67.6 W; with one row, the measurement was skipped.
- **Cause.** Dimensions of length 1 bound to any pair, and a track needed an image with two longer ones.
- **Fix.** A pair locates a single pixel only if it has its dimension, and a track is recognized beside an image of any size.
- **Cost.** None.
- **Tests.** `CoordinateChoiceTest.locatesSeriesOfOnePixelOrLineByItsProjection`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On efe81a3a, the fix held.
