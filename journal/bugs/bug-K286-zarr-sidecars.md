# K286: GDAL's statistics of a Zarr output blocked the next run of its query

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** After `gdalinfo -stats`, the same `kelvin query --output result.zarr` was refused: the output "has been changed".
- **Cause.** GDAL writes the sidecars of a Zarr store inside it, and the output's checksum covered every file.
- **Fix.** The checksum skips `pam.aux.xml` and the sidecars of a `zarr.json`. They go with the replaced result, as those of other formats do.
- **Cost.** None.
- **Test.** `StagedOutputTest.onlyGdalSidecarsLeaveAZarrResultUnchanged`.

## Retest

An independent tester (a model): On bf38bb59, reruns succeeded after 11 GDAL and rasterio commands. A foreign file still protected the output.
