# K1281: a file was acknowledged with only its coordinates

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** With `--time INSTANT`, `tas` of one grid cell and over 256 steps was skipped with a warning, and the tile had only `height`.
- **Cause.** With a single reading every scalar counts as a measurement, so the check that one is selected passed.
- **Fix.** A variable that a skipped measurement lists in `coordinates` does not count.
- **Cost.** A file of which only such coordinates are needed, such as the stations' altitudes, needs `--variables`.
- **Test.** `ValidReadingsTest.refusesSinglePositionWithOnlyScalarCoordinate`.
