# K253: GDAL could not georeference a grid of one row or column

- **Found by** an independent tester (a model).
- **How it showed.** GDAL found no geotransform in the NetCDF or Zarr output of `--size 1x180`. GeoTIFF was right.
- **Cause.** GDAL derives a cell's size from two cell centres.
- **Fix.** Only such grids state their transform: NetCDF as `GeoTransform`, and Zarr in the `spatial:` convention. Both describe the rows
  in their stored order, from south to north. The NetCDF driver keeps that order in a file that has a `GeoTransform` and no global attribute `GDAL`.
- **Failed attempts.** The Zarr driver ignores `GeoTransform`. `zarr_conventions` as a list of objects, the convention's form, makes xarray's
  `to_netcdf` fail, so it is JSON text, which GDAL accepts. GDAL does not accept text for `spatial:dimensions`.
- **Remains.** GDAL 3.12 lacks the convention, so Zarr needs 3.13. The NetCDF driver, tested in 3.12.2 only, still warns that such files are unsupported.
  It would apply the transform to a histogram's longitudes and bins, so a NetCDF file with a histogram has none; `--array` exports the other arrays.
- **Cost.** xarray cannot write such a Zarr result to NetCDF-3 until `spatial:dimensions` is deleted. A tool that crops the result keeps the
  transform, which is then wrong. For both reasons the Python client removes the attributes.
- **Tests.** `ExternalToolsTest.gdalLocatesCellsOfASingleRowOrColumn`, `test_gdal_locates_a_single_row_or_column`.
- **Rerun.** `gdal_translate -of XYZ` gives the same points for the NetCDF and GeoTIFF outputs of a cluster's 1 x 180 result.

## Retest

An independent tester (a model): On bf38bb59, one row, one column and one cell across the antimeridian matched GeoTIFF, in NetCDF (GDAL 3.12.2) and Zarr (3.13.3). `check_exports.py` is as strict as before.
