# K28: CDO reads every date as 0000-00-00, and GDAL finds no coordinate system

- **Found by** an earlier check of d6359ce.
- **How it showed.** `cdo ymonmean` gave 1 step for 12. NCO found no record dimension.
- **Cause.** CDO does not know the unit `milliseconds`. No output but GeoTIFF stated a coordinate system.
- **Fix.** In NetCDF, `time` is the record dimension, in seconds, with bounds. Every result has the CF grid mapping `crs`. Zarr keeps its
  milliseconds, but the Python client drops that unit from the encoding, so that `to_netcdf` chooses another.
- **Failed attempt.** At first `/metadata` had `crs` for every client. An independent tester (a model) found that the released command line
  could then export nothing, and the released Python client took `crs` for data. Clients now ask for it with `grid_mapping=true`.
- **Cost.** xarray shows the further coordinates `crs` and, from NetCDF, `time_bnds`.
- **Tests.** `ExternalToolsTest` with CDO, NCO and GDAL themselves; `test_gdal_reads_the_values_and_masks_only_missing_ones`.
- **Rerun.** There is no script in shared/bugs.

## Retest

An independent tester (a model): On 4232225, CDO read the dates and GDAL the coordinate system, but the last release's command line could no longer write NetCDF, GeoTIFF or PNG, and its Python client got `crs` as a data variable. Both regressions are gone on 1a3ca30.
