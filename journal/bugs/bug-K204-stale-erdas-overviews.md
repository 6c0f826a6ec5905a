# K204: Erdas overviews outlived a replaced output

- **Found by** an independent tester (a model), in the retest of [K174](bug-K174-stale-sidecars-of-output.md).
- **How it showed.** After `gdaladdo --config USE_RRD YES` and a second query, GDAL read 1 instead of 101 at half resolution.
- **Cause.** `out.aux` was not among the deleted sidecars of `out.tif`.
- **Fix.** It is deleted if it has the Erdas signature and names the output. The `.aux` file of another raster or of LaTeX stays.
- **Cost.** None.
- **Test.** `StagedOutputTest.deletesOnlyTheErdasOverviewsOfTheOutput`.
- **Rerun.** The tester's script shows no wrong value.

## Retest

An independent tester (a model): On ea037afc, the fix held for 5 outputs, 3 of them with Erdas overviews.
