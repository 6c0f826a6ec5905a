# K252: CDO takes the bins of a histogram of times for the time axis (open)

- **Found by** an independent tester (a model).
- **How it shows.** In NetCDF without `time_step`, CDO skips a histogram of `time` or of a duration with a warning, and dates the other arrays by its first bin.
- **Cause.** CDO chooses the time axis by the `units` of a coordinate.
- **Failed attempts.** `axis = "Z"` and `positive = "up"` on the bins do not change its choice.
- **Rejected.** Omitting the units: xarray would no longer decode the bins as times.
- **Test.** `ExternalToolsTest.cdoReadsAHistogramOfDurations`, expected to fail.
