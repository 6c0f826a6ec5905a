# K89: Meteosat Third Generation grids were mirrored

- **Found by.** An independent tester (a model).
- **How it showed.** 25.35 E became 25.35 W.
- **Cause.** That product's x is positive to the west, contrary to CF.
- **Fix.** For its mapping name or axis description, x is negated if its scale is negative or its values descend, in any unit. Any other x is
  refused: sorting a scene and negating the x of its mirror image give the same file. `--scale x=-1` or `--scale x=1` states the direction.
  No real file was available.
- **Cost.** A file whose x was converted to CF's direction needs `--scale x=1`, which changes its tile's hash.
- **Tests.** `CoordinateChoiceTest.readsMeteosatAzimuthAsPositiveToTheWest`, `refusesAscendingMeteosatAzimuthUntilScaleGivesItsDirection`,
  `refusesUnpackedMeteosatAzimuthOfOneColumn`.
- **Rerun.** `mtg_westward_scan_angle` passes.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 4 axis directions and flags.
