# K804: Declared missing values and ranges counted as data

- **Found by.** An independent tester (a model), as leads.
- **How it showed.** `ValidRange`, `fmissing_value`, `"0 - 100"`, `"-9999 (no data)"`, a widened float32 1e20, `--fill -3.40282e38`, and the flags 251 to 254 of a sea-ice fraction had no effect.
- **Cause.** Range names were matched exactly, a text with more than numbers was dropped, and only the GeoTIFF tag allowed for rounding.
- **Fix.** `NumericAttribute.findAllAnnotated`, `MissingValues.streamRoundings` for all sources of missing values, and `MissingValues.findFlagCodes`.
- **Cost.** The flags of a scaled quantity can no longer be queried, unless `--valid-range` includes them.
- **Tests.** `ValidReadingsTest.readsOtherSpellingsOfRangesAndMissingValues`, `comparesFloat64ValuesWithFloat32Attributes`, `removesFlagCodesOnlyFromQuantities`.
