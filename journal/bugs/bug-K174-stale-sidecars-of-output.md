# K174: GDAL showed the previous result from a replaced output's sidecars

- **Found by.** An independent tester (a model).
- **How it showed.** After `mean:sst` was replaced by `mean:sst-273.15`, `gdalinfo -stats` gave 283.77 instead of 10.62, and reads below
  full resolution gave the old pixels.
- **Cause.** The rename left `.aux.xml` and `.ovr` in place.
- **Fix.** Just before the rename, the output's `.aux.xml`, `.ovr` and `.msk` are deleted, even if the previous output itself is gone.
- **Cost.** Whatever a user added to those files is lost, as it is when GDAL overwrites a raster.
- **Tests.** `StagedOutputTest.deletesSidecarsOfPreviousOutputOnlyWhenItIsReplaced`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On 25a9bd1, the original case held; a variant is [K204](bug-K204-stale-erdas-overviews.md).
