# K252: CDO took the bins of a histogram of times for the time axis

- **Found by** an independent tester (a model); the case of latitudes and longitudes by a developer (a model).
- **How it showed.** In NetCDF without `time_step`, CDO skipped a histogram of `time` or of a duration with a warning, and dated the other arrays by its first bin.
  With or without `time_step`, it did not read bins in `degrees_north` or `degrees_east` as levels, and put that array on another grid.
- **Cause.** CDO assigns axes by the prefix of a coordinate's `units`: `sec`, `hour`, `day` and so on.
- **Fix.** The NetCDF export writes such bin units with a factor, as in `1 hour`. UDUNITS converts both alike, and xarray decodes neither.
- **Failed attempts**, with CDO 2.5.0. `axis = "Z"` and `positive = "up"` change nothing. An unused dimension `time` of length 1 makes CDO warn.
  An unlimited one without records works, but not in a copy by `cdo copy` or `ncks`, and xarray warns when it writes the dataset.
- **Cost.** The `units` text of those bins differs from that in Zarr; the array's `bin_units` has the original. A file that xarray writes
  from the Zarr or Python result has the original units, which CDO still misreads.
- **Test.** `ExternalToolsTest.cdoReadsBinsAsLevels`.
- **Rerun.** `cdo infon` lists the four bins of a cluster's histogram of `time`, without a warning.

## Retest

An independent tester (a model): On bf38bb59, CDO read all bins of histograms of `time`, a duration, `lat` and `lon`, with and without `time_step`.
