# K281: A GeoTIFF mosaic of packed NetCDF files was ingested as packed integers

- **Found by.** An independent tester (a model).
- **How it showed.** After `gdalwarp west.nc east.nc mosaic.tif`, the mean was 14,250 K instead of 285 K.
- **Cause.** The scaling items of a band from NetCDF were taken as applied, since packed bands were assumed to have GDAL's own scale. A mosaic loses it.
  The same held for a mosaic in floating point, for the item `*` of sources with different scales, and for a copy with only `VARIABLE#scale_factor`.
- **Fix.** `ScalingItems` refuses such integers until `--scale` decides. A floating-point band is refused if it has GDAL's own units, which `-unscale`
  removes, or if it has only whole numbers and one exceeds what 16 bits can unpack to.
- **Cost.** Integer output of `gdal_translate -unscale` has the same items as a rasterio copy of packed values, so it needs `--scale band_1=1`, which changes
  its hash. `doesNotApplyStaleOrAmbiguousScalingItems` expected such a band to be read; it now expects that of a floating-point band, and a refusal of integers.
- **Second fix.** Without GDAL's units, interpolated and small values still passed. Whole numbers are now refused beside a fractional factor or offset, and
  fractions if most exceed what the 16-bit type of the `_FillValue` item can unpack to. `readsUnpackedBandWithScalingItems` used whole numbers for an unpacked
  band with the factor 0.02; it now uses fractions, and the former case expects a refusal.
- **Failed attempt.** Refusing whole numbers that are no multiples of a whole factor refused bands that two tests of `MaskAndSidecarTest` expect to be read.
- **Remains.** Without GDAL's units: interpolated values within that range or without such a fill value, a whole factor and offset, and fewer than 8 distinct values.
  `valid_range` can indicate packed values, but products also state it in unpacked ones. `AmbiguousFilesTest.refusesFileWithoutFlag` is expected to fail.
- **No rule can decide interpolated values within that range.** Take two int16 NetCDF files with `scale_factor = 0.02` and the values 7 to 22, and two with 50 times those.
  With GDAL 3.12.2, `gdalwarp -ot Float32 -r average -tr 2 2` of the first pair, and of the outputs of `gdal_translate -unscale -ot Float32` of the second,
  write the same bytes. The first mosaic is packed and the second is not, so refusing one refuses the conversion that the error message recommends.
  A `valid_range` that contains the values fits both: it is packed in the first, and unpacked in the second.
- **No fix is possible** for a mosaic that GDAL writes as NetCDF. With GDAL 3.12.2, the mosaics of two files with `scale_factor` and of the same files without it
  have the same bytes, except for the clock in `history`.
- **Tests.** `GdalConversionsTest.refusesBandThatMayStillBePacked`, `refusesInterpolatedValuesBeyondRangeOfPackedType`, `readsUnpackedBandWithScalingItems`.
- **Rerun.** The tester's script exits 0. Output of `-unscale -ot Float32` keeps the acknowledgement that it got from c391550f's command.

## Retest

An independent tester (a model): On e23543c9, the script passed, as did about 50 conversions by GDAL and CDO, except that of K355.

An independent tester (a model): On d1b6e85c, 24 unscaled conversions of real files kept their acknowledgements, and two small interpolated mosaics stayed packed. `readsUnpackedBandWithScalingItems` now guards less against false refusals of whole numbers.

## Resolution

Closed by [a refusal whatever the values](../converted-files.md). A mosaic that GDAL writes as NetCDF has no trace of the scale; that is a limit. Tests: `GdalConversionsTest.copiedScalingNeedsLayoutWhateverTheValues`, `AmbiguousFilesTest.refusesFileWithoutFlag`.
