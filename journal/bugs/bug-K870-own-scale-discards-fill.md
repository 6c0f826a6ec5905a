# K870: A file's own scaling discarded the stated fill value

- **Found by** an independent tester (a model), before release.
- **How it showed.** The fill 0 of a Landsat band with a rounded scale was a reading of 149 K. An item's `nodata` was dropped beside its collection's scale.
- **Cause.** Another scaling was taken as proof that the stored values had changed.
- **Fix.** An item's fill value always stays. That of a product or collection yields only if the file also has its own nodata value and is not of the stated type.
- **Cost.** A repacked band without a nodata value has the product's masked, as in 0.6.0.
- **Tests.** `StatedPackingTest.ownScalingKeepsStatedFillValueUnlessFileReplacesIt`.
