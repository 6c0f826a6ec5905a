# K778: a flag for one variable discarded the packing of the others

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** `--scale band_1=0.2` left `band_2` unscaled, and `--fill rain=-888` made a saved or STAC-stated -999 valid, with exit status 0.
- **Cause.** `IngestOptions.withDefaults` took each map whole from one side, and so did the guard against losing a saved packing.
- **Fix.** One merge per variable; see [the decision](../option-layers.md).
- **Cost.** Where a saved layout does not apply, another `--fill` no longer ends the refusal. `--fill nan` does.
- **Tests.** `OptionLayersTest` and `StatedPackingTest`, against `LayerModel`.
