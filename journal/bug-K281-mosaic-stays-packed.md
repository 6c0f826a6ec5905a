# K281: A GeoTIFF mosaic of packed NetCDF files was ingested as packed integers

- **Found by.** An independent tester (a model).
- **How it showed.** After `gdalwarp west.nc east.nc mosaic.tif`, the mean was 14,250 K instead of 285 K.
- **Cause.** The scaling items of a band from NetCDF were taken as applied, since packed bands were assumed to have GDAL's own scale. A mosaic loses it.
  The same held for a mosaic in floating point, for the item `*` of sources with different scales, and for a copy with only `VARIABLE#scale_factor`.
- **Fix.** `ScalingItems` refuses such integers until `--scale` decides. A floating-point band is refused if it has GDAL's own units, which `-unscale`
  removes, or if it has only whole numbers and one exceeds what 16 bits can unpack to.
- **Cost.** Integer output of `gdal_translate -unscale` has the same items as a rasterio copy of packed values, so it needs `--scale band_1=1`, which changes
  its hash. `doesNotApplyStaleOrAmbiguousScalingItems` expected such a band to be read; it now expects that of a floating-point band, and a refusal of integers.
- **Remains.** Packed floating-point values without GDAL's units pass as unpacked if they are interpolated or small. A mosaic that GDAL writes as NetCDF has no trace of the scale.
- **Tests.** `GdalConversionsTest.refusesBandThatMayStillBePacked`, `readsUnpackedBandWithScalingItems`.
- **Rerun.** The tester's script exits 0. Output of `-unscale -ot Float32` keeps the acknowledgement that it got from c391550f's command.
