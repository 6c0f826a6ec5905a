# K355: a mosaic that `gdalwarp -dstalpha` wrote stayed packed

- **Found by** an independent tester (a model), in the retest of [K281](bug-K281-mosaic-stays-packed.md).
- **How it showed.** 285 K was read as 1185. c391550f had refused the file, but only because it found no time.
- **Cause.** Such a mosaic has neither band items nor a nodata value, by which `ScalingItems` found the variable's `sst#scale_factor`.
- **Fix.** Without those, the items of a packed variable that is no coordinate apply, so the file needs `--scale`.
- **Cost.** So does an integer product that was derived from such a file and kept its items.
- **Test.** `GdalConversionsTest.findsScalingItemsWithoutBandItemsOrNodata`.

## Retest

An independent tester (a model): On d1b6e85c, the script passed, but the fix caused K381.
