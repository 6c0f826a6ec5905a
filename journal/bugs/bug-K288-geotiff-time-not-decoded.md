# K288: A missing or packed `NETCDF_DIM_time` was stored as a time

- **Found by.** An independent tester (a model), as a lead; a developer (a model) reproduced it, and found the packed case.
- **How it showed.** 9999999 days gave a time after the year 29000, and a time with `scale_factor = 0.5` was two days late.
- **Cause.** GDAL copies the coordinate's stored value, and the reader applied only its units.
- **Fix.** `BandTimes` applies the scale and offset. A declared or default fill value, or a year outside 0 to 9999, is no time. Such a band does not take the time of other bands.
- **Cost.** None for correct files.
- **Tests.** `GdalConversionsTest.refusesFillValueAsBandTime`, `unpacksBandTime`.
- **Rerun.** Of two files from `gdal_translate`, the first is refused and the second has its true time.

## Retest

An independent tester (a model): On e23543c9, a packed band time was right. Fill values were not tried.
