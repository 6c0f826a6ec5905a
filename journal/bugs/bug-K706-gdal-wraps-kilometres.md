# K706: GDAL reads a NetCDF result in kilometres 360 km too far west

- **Found by** an independent tester (a model).
- **How it showed.** For a UTM grid in kilometres from x = 400, GDAL 3.13 gave the western edge 40.
- **Cause.** The file was valid CF. GDAL takes a variable with `axis = "X"` in a unit other than `m` for a longitude, and wraps values above 180.
- **Fix.** Such an x has no `axis` in a NetCDF output. Its `standard_name` identifies it for GDAL and CDO.
- **Test.** `ExternalToolsTest.gdalKeepsAnExtentInKilometres`.
