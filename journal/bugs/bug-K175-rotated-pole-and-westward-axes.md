# K175: Rotated-pole axes and westward longitudes were taken as true ones

- **Found by.** An independent tester (a model).
- **How it showed.** Readings at 52 N 20 E were stored at 1 N 1 E, and 3 W as 3 E.
- **Cause.** Units of degrees north or a plain name made a variable a coordinate, whatever its mapping, standard name or direction.
- **Fix.** A chosen `grid_latitude` is refused, as are 1-D axes beside a rotated mapping unless their standard name is `latitude` or flags
  name them. Units of degrees west or south are refused until `--scale` gives the sign, since writers also put them on ordinary negative
  values.
- **Cost.** Such files that were right need a flag, which changes their hash.
- **Tests.** `CoordinateChoiceTest.refusesAxesOfRotatedPoleGrid`, `refusesWestwardLongitudeUntilScaleGivesItsDirection`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On efe81a3a, the fix held.
