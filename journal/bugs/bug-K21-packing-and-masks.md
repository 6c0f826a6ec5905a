# K21: Masks, sidecars and packing outside CF were ignored

- **Found by.** Earlier checks of public and synthetic files (by models).
- **Symptom.** Transparent pixels counted as zeros, and AMSR2's range on `l2p_flags` left 46,166 of 105,536 readings.
- **Cause.** The decoder knew only CF's attributes and GDAL's tags, and applied every range to packed values.
- **Fix.** See packing-conventions.md.
- **Cost.** Ambiguous scaling is refused until `--scale` settles it.
- **Tests.** `PackingConventionsTest`, `PackingTest`, `MaskAndSidecarTest`, `RealFilesTest`, `tests/parsers/run`.
- **Case.** All cases of failing-inputs pass; the parsers equal the libraries on 21 files and 604 arrays.
- **Regressions of the first fix,** found by a tester (a model): stale items after `gdal_translate -unscale` scaled twice, MOD13's divisor
  multiplied, a map's `scale` multiplied class codes, and a wide range turned -9999 into 55,537. They are now ignored or refused
  (`doesNotApplyStaleOrAmbiguousScalingItems`, `doesNotTakeMapScaleForPacking`, `impliesUnsignedOnlyWhereValuesNeedIt`).

## Retest

An independent tester (a model): Compared about 35 packing variants with d6359ce on 6ef95f9 and 4d34641, and found regressions that remain on 41ba3c1. Stale GeoTIFF scale items, a generic `scale` attribute and a wide valid range change integers silently; with some ranges, a correctly read file loses its first acknowledgement.

ec38eea fixes those regressions, and the tester's two scripts pass; no tester has tried that fix.

An independent tester (a model): On 61d18a1, the retest led to [K176](bug-K176-unscaled-integers-scaled-twice.md).
