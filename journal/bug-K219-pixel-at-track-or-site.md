# K219: A selected pixel was stored at the satellite's track or the radar's site

- **Found by.** An independent tester (a model).
- **How it showed.** After `sel(x=x, y=y)`, a pixel at 10.1 N was stored along `sat_lat(time)`, and one at 51.8 N at its radar, 50 N, without a warning.
- **Cause.** Any varying pair was preferred to a scalar one. In a projected file, any plain or listed scalar pair counted as the pixel's.
- **Fix.** The scalar wins over a platform's track if the measurements list only the scalar. Ambiguous listings are refused with both `--lat` options.
  A pair with `radar` in its name, or at the projection's origin while `x` or `y` is not 0, gives way to the computed position.
- **Failed attempts.** None.
- **Remains.** Any other plain or listed site still counts as the pixel's position. Only its distance from the computed position tells it from a
  stated one, which also differs by parallax or datum; no threshold was tried. `tests/known_bugs/scripts/k219_pixel_at_site.py` shows it.
- **Cost.** A true track with a qualified name needs `--lat` if its measurements also list a scalar `lat`, or if it is a platform's and they list neither.
- **Tests.** `CoordinateChoiceTest.prefersListedScalarToSatelliteTrack`, `refusesAmbiguousScalarBesideTrack`, `doesNotLocatePixelAtRadarSite`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On bdb5c62f, the original cases passed; variants are [K224](bug-K224-pixel-at-listed-scalar.md) and [K226](bug-K226-pixel-at-track.md).
