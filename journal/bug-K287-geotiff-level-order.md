# K287: GeoTIFF bands in another order of levels shared `band_1`

- **Found by.** An independent tester (a model), as a lead; a developer (a model) reproduced it.
- **How it showed.** With the levels 500, 850 on one day and 850, 500 on the next, the mean of `band_1` was 675 instead of 500.
- **Cause.** The fix of K186 gave no sources to bands.
- **Fix.** `BandSources` labels a band by the items that differ between the file's bands: `NETCDF_DIM_*` other than times, `NETCDF_VARNAME`, `GRIB_ELEMENT`
  and `GRIB_SHORT_NAME`. The rules of K186 then apply.
- **Second fix.** A vertical level and the GRIB items label a band even if all bands share them, as in a file of one band. `SpectralRegions` gives a wavelength's
  region as the detail of the source, so red and near infrared in another order are a conflict.
- **Rejected.** Labels from exact wavelengths: a series from two calibrations or instruments would be a conflict.
- **Remains.** Bands of one region, such as 705 and 740 nm, are matched by index, as is an only band of another variable or ensemble member.
  Telling the wavelengths apart needs a comparison with a tolerance, and the catalog compares texts. `AmbiguousFilesTest.distinguishesSources` is expected to fail.
- **Cost.** A product that changed its levels needs `--assume-same-groups`, as do single-band files of several levels in one dataset.
- **Tests.** `GdalConversionsTest.givesLevelOneSourceInAnyOrderAndUnits`, `comparesLevelAndWavelengthOfOnlyBand`.
- **Rerun.** Over tiles from c391550f's command, the first file kept its acknowledgement, the second was a conflict, and `--replace` made the mean 500.

## Retest

An independent tester (a model): On e23543c9, two files with swapped levels had the same `band_1`.

An independent tester (a model): On d1b6e85c, a file of one level agreed with its mosaic, but the fix caused K382. A copy that loses `height#units` is a false conflict. Wavelengths were not tried.
