# K282: A rotated raster that GDAL saved as NetCDF was mislocated

- **Found by.** An independent tester (a model).
- **How it showed.** A pixel of a scene rotated by 12° was 29 km off.
- **Cause.** GDAL writes the axes without the rotation, which is only in the grid mapping's `GeoTransform`. It does so for geographic axes too, and for the
  arrays of `WRITE_LONLAT=YES`.
- **Fix.** `GridRotation` recovers each pixel's column and row from its axis values, which survives a subset, and adds the rotation. Axes that are not the
  transform's pixel centres are refused, as are listed latitudes and longitudes that omit the rotation. A rotation of at most about 1 m is ignored.
- **Failed attempt.** Replacing listed arrays by computed positions skipped the variables that list them.
- **Cost.** A rotated grid that was resampled is refused until the attribute is removed.
- **Tests.** `GridRotationTest`.
- **Rerun.** The tester's script measures 0 m. A subset by `ncks` and a geographic raster get the positions of their GeoTIFFs.

## Retest

An independent tester (a model): On e23543c9, the script passed; nothing else was tried.
