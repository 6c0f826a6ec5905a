# K1345: xarray's copy of a Sentinel-5P subset was stored at midnight

- **Found by** a developer (a model). It is the rest of K1320.
- **How it showed.** A copy of the group `PRODUCT` without `delta_time` and global attributes was read at its reference midnight, without a warning.
- **Cause.** Every profile of the product needed `delta_time`, and the check of K1320 needs a start attribute.
- **Fix.** A profile matches `time`, `scanline` and `ground_pixel`. A declared midnight of a product with `midnight_reference` is refused if the file has no start attribute.
- **Cost.** Such a file needs `--time`. A copy that has lost `scanline` or `ground_pixel` too is not recognized.
- **Test.** `TimeTest.refusesTropomiMidnightWithoutOffsets`.
