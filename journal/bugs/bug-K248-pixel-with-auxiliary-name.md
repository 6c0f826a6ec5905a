# K248: a pixel with `center_lat` was stored along the satellite's track

- **Found by** an independent tester (a model).
- **How it showed.** A selected pixel that lists `center_lat`, `fov_lat`, `lat_corrected` or `lat_pc` was stored along an unlisted `sat_lat(time)`, without a warning.
- **Cause.** `PositionAmbiguity` excluded these names as alternatives, even if the measurement listed no other pair.
- **Fix.** Such a listed pair beside a track causes a refusal that names both. It is not chosen, since the name can also denote a scene's centre.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--lat`.
- **Tests.** `PositionAmbiguityTest.refusesTrackBesideListedPixelWithAuxiliaryName`.

## Retest

An independent tester (a model): On eb023f09, the original case passed. Variants led to K270.
