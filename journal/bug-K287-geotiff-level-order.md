# K287: GeoTIFF bands in another order of levels shared `band_1`

- **Found by.** An independent tester (a model), as a lead; a developer (a model) reproduced it.
- **How it showed.** With the levels 500, 850 on one day and 850, 500 on the next, the mean of `band_1` was 675 instead of 500.
- **Cause.** The fix of K186 gave no sources to bands.
- **Fix.** `BandSources` labels a band by the items that differ between the file's bands: `NETCDF_DIM_*` other than times, `NETCDF_VARNAME`, `GRIB_ELEMENT`
  and `GRIB_SHORT_NAME`. The rules of K186 then apply.
- **Rejected.** Labels from wavelengths, or for a file's only band: reruns over a series from two calibrations or instruments would become conflicts.
- **Cost.** A product that changed its levels needs `--assume-same-groups`.
- **Test.** `GdalConversionsTest.givesLevelOneSourceInAnyOrderAndUnits`.
- **Rerun.** Over tiles from c391550f's command, the first file kept its acknowledgement, the second was a conflict, and `--replace` made the mean 500.
