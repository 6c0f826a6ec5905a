# K454: NumPy's NaT as the time of a band was read as the year 1677

- **Found by** an independent tester (a model), as a lead.
- **How it showed.** A GeoTIFF band with `NETCDF_DIM_time` of -2^63 nanoseconds since 1970 was accepted.
- **Cause.** `BandTimes` knew only NetCDF's fill values, and this instant has a four-digit year.
- **Fix.** The value is missing, as a fill value is.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--time` unless it has a start attribute.
- **Tests.** `GdalConversionsTest.numpyNotATimeIsMissing`.

## Retest

An independent tester (a model): On c5b43c87, a GeoTIFF with NaT was refused, or got its start attribute.
