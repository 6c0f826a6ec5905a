# K176: An integer GeoTIFF was scaled again after `gdal_translate -unscale`

- **Found by.** An independent tester (a model).
- **How it showed.** 283 to 303 K became 275.98 to 276.18.
- **Cause.** The fix of K21 applied the item `scale_factor` to integers without GDAL's own scale, but GDAL keeps that item after it has
  applied the scale.
- **Fix.** Packed and unscaled bands have the same metadata, so such a band is refused until `--scale` gives the factor or 1.
- **Cost.** Such files need that flag, which changes their hash.
- **Tests.** `MaskAndSidecarTest.appliesFillItemAndRefusesScalingItemOfIntegersWithoutGdalScaling`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 10 GDAL conversions.
