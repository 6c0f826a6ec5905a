# K219: A selected pixel was stored at the satellite's track or the radar's site

- **Found by.** An independent tester (a model).
- **How it showed.** After `sel(x=x, y=y)`, a pixel at 10.1 N was stored along `sat_lat(time)`, and one at 51.8 N at its radar, 50 N, without a warning.
- **Cause.** Any varying pair was preferred to a scalar one. In a projected file, any plain or listed scalar pair counted as the pixel's.
- **Fix.** The scalar wins over a platform's track if the measurements list only the scalar. Ambiguous listings are refused with both `--lat` options.
  A pair with `radar` in its name, or at the projection's origin while `x` or `y` is not 0, gives way to the computed position.
- **Failed attempts.** None.
- **Cost.** A true track with a qualified name needs `--lat` if its measurements also list a scalar `lat`, or if it is a platform's and they list neither.
- **Tests.** `CoordinateChoiceTest.prefersListedScalarToSatelliteTrack`, `refusesAmbiguousScalarBesideTrack`, `doesNotLocatePixelAtRadarSite`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On bdb5c62f, the original cases passed; variants are [K224](bug-K224-pixel-at-listed-scalar.md) and [K226](bug-K226-pixel-at-track.md).

## Second fix

- **Cause.** Any plain or listed pair that was not recognized as a radar's still counted as the pixel's position, even a listed track.
- **Fix.** `PixelSelection.selectConsistentPairs` compares it with the computed position, and refuses a difference above 0.01°. `--lat y --lon x` selects the computed one.
- **Cost.** A position that is corrected for parallax, or rounded to one decimal, needs `--lat`. With an unsupported mapping nothing can be compared.
- **Tests.** `CoordinateChoiceTest.refusesStatedPositionThatProjectionContradicts`, `refusesListedTrackBesideProjectedPixel`.
  `prefersStatedPositionOfSelectedPixel` had this bug's layout, with 35 N stored for a pixel at 35.83 N. It now stores 35.83 N, and its former file is a case of the first test.

An independent tester (a model): On efe81a3a, the original file was refused, and a variant led to K248. The changed `prefersStatedPositionOfSelectedPixel` is right.
