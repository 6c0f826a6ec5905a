# K410: a step saved by rioxarray got the start of its series

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** The step of 16 July, selected with `open_rasterio` and saved with `to_raster`, was stored at 14 July.
- **Cause.** `GdalSeries` recognized several steps by a comma. rioxarray writes `NETCDF_DIM_time_VALUES` as NumPy prints it: `[0. 1. 2.]`.
- **Fix.** That form counts too. The file has neither the step nor its units, so it is refused until `--time` is given.
- **Failed attempts.** None.
- **Cost.** The first step is refused too, since it has the same metadata as the others. Stored tiles need `--time` and `--replace`.
  A step from `xarray.open_dataset`, or from a file of one step with an earlier start attribute, has no trace of a series, and still gets that start.
- **No fix is possible** for a step from `xarray.open_dataset`. For a series of 1 to 3 March with equal values, rioxarray 0.22.0 writes the same bytes (equal SHA-256)
  for `isel(time=0)` and `isel(time=2)`. Their only items are `time_coverage_start`, `time_coverage_end` and `AREA_OR_POINT`. The mean over the three days has the same items,
  so refusing the step would refuse every composite that states its period.
- **Tests.** `GdalConversionsTest.refusesStartOfSeriesThatRioxarraySaved`; `AmbiguousFilesTest.refusesFileWithoutFlag` is expected to fail.

## Retest

An independent tester (a model): On 8b9869ab, five misdated variants were refused, and a file of one step got its time.

## Resolution

Closed: a start beside a different end is [refused until a layout adopts it](../converted-files.md). A step of a series without an end attribute has no trace; that is a limit. Tests: `GdalConversionsTest.startBesideDifferentEndNeedsLayout`, `AmbiguousFilesTest.refusesFileWithoutFlag`.
