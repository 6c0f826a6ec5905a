# K792: a STAC item's time replaced the different times of a GeoTIFF's bands

- **Found by** an independent tester (a model), on 0.6.0.
- **How it showed.** Every band got the start of the item's range. Without STAC, the file is refused.
- **Cause.** The item's time was passed as `--time`.
- **Fix.** It does not apply to a file whose bands state different times.
- **Cost.** Such an asset needs `--variables` for each time.
- **Tests.** `StatedPackingTest.itemTimeDoesNotReplaceDifferentTimesOfBands`.
