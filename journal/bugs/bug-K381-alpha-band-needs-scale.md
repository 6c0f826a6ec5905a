# K381: a scaled GeoTIFF was refused because of its alpha band

- **Found by** an independent tester (a model), in the retest of [K355](bug-K355-alpha-mosaic-stays-packed.md), whose fix caused it.
- **How it showed.** After `gdalwarp -dstalpha` of one packed file, the error asked for `--scale band_2`.
- **Cause.** The variable's items `sst#scale_factor` applied to every band without items of its own.
- **Fix.** An alpha band is exempt.
- **Cost.** None.
- **Test.** `GdalConversionsTest.scalingItemsDoNotApplyToAlphaBand`.

## Retest

An independent tester (a model): On f7ba2a0f, five GDAL outputs with alpha bands were exact, and two mosaics were refused.
