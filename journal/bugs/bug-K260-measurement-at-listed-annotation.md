# K260: a measurement beside `lat(n)` was stored at `storm_centroid_lat`

- **Found by** an independent tester (a model).
- **How it showed.** `bt(n)`, which lists nothing, was stored at the `storm_centroid_lat`, `lat_max_wind` or `subsolar_lat` that `vmax` lists, without a warning.
- **Cause.** The exemption for a corrected pair in `PositionAmbiguity.fitsPlainPair` matched every annotation's name.
- **Fix.** Only the words `corr*`, `parallax` and `pc` are exempt. Any other such pair causes a refusal that names both.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--lat`.
- **Tests.** `PositionAmbiguityTest.refusesAnnotationThatOnlyOtherVariablesList`.

## Retest

An independent tester (a model): On eb023f09, the original case passed. Variants led to a lead: `storm_lat_corrected` may still locate unlisted measurements.
