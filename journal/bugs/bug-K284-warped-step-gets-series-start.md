# K284: A step of a series got the series' start after other GDAL conversions

- **Found by.** An independent tester (a model).
- **How it showed.** After `gdalwarp day3.tif warped.nc`, the readings of 3 March were on 1 March.
- **Cause.** Without a band's time, the copied start attribute applied, although GDAL's items list several times. It is the remainder of K155.
- **Fix.** In NetCDF and GeoTIFF, the start attribute is refused if `NETCDF_DIM_time_VALUES` has several values, or the time differs between the sources of a
  mosaic (`*`). A GeoTIFF without band items takes the time of its only step or band from the file's items.
- **Cost.** The first step of a series, and a composite with the series' items, look like any other step, and need `--time` too.
- **No fix is possible** for `gdal_translate day3.tif day3.nc`, which drops the list as well. With GDAL 3.12.2, its output has the same bytes as that for a
  three-day composite without a time axis, except for the clock in `history`. The start attribute is the right time of that composite.
- **Tests.** `GdalConversionsTest.refusesStartOfSeriesForStepWithoutTime`, `takesTimeOfOnlyStepFromFileItems`, `takesStartTimeBesideSeveralLevels`.
- **Rerun.** The tester's script exits 0. A warped series and a mosaic of two days are refused too.

## Retest

An independent tester (a model): On e23543c9, the script, an alpha warp and a rasterio copy passed.
