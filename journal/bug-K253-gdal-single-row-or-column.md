# K253: GDAL cannot georeference a grid of one row or column (open)

- **Found by** an independent tester (a model).
- **How it shows.** GDAL finds no geotransform in the NetCDF or Zarr output of `--size 1x180`. GeoTIFF is right.
- **Cause.** GDAL derives a cell's size from two cell centres.
- **Failed attempt.** A `GeoTransform` attribute on `crs`. The Zarr driver ignores it. The NetCDF driver warns that such files are unsupported, and needs the
  opposite row order from that of wider grids, so a change in GDAL could flip the grid silently.
- **Test.** `ExternalToolsTest.gdalLocatesCellsOfASingleColumn`, expected to fail.
