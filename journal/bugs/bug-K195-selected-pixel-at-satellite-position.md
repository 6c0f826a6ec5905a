# K195: A pixel selected from a geostationary scene was put at the satellite's position

- **Found by.** An independent tester (a model).
- **How it showed.** After xarray's `sel(x=x, y=y)` or a pointwise selection, readings at 27.5 N were stored at 0 N.
- **Cause.** Only one-dimensional axes with distinct dimensions were projected, so the satellite's subpoint was the only pair.
- **Fix.** `PixelSelection` recognizes a scalar `x` or `y`, and two that share their dimensions. They are projected unless a pair holds the
  pixels' positions. A platform's position is refused in a projected file that has lost its axes or its mapping, until `--lat` names it.
- **Failed attempts.** None.
- **Cost.** Selected pixels whose scalar pair has no plain name and is not listed in `coordinates` get computed positions, which changes
  their hash.
- **Tests.** `CoordinateChoiceTest.locatesSelectedPixelsByTheirProjection`, `prefersStatedPositionOfSelectedPixel`,
  `refusesSatellitePositionForPixelWithoutAxis`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On ea037afc, 12 selections matched pyproj. Further cases led to [K219](bug-K219-pixel-at-track-or-site.md).
