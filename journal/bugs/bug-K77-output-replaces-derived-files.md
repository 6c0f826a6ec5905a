# K77: `--output` overwrites a user's file that was derived from a result

- **Found by** an independent tester (a model); case `clients/03`.
- **How it showed.** A file that CDO, NCO or xarray had made from a result was replaced, with the user's variables.
- **Cause.** Ownership was inferred from attributes that those tools copy.
- **Fix.** Every output records a CRC32C of its whole content: a trailer in a file, and `lat/.kelvin-checksum` in a Zarr store. Only an
  output that matches it is replaced, so one that was edited in place is safe too. A marker that tools drop would have missed those edits.
- **Cost.** A new output is read once more, and an existing one twice. An output of an earlier version cannot be told from an edited one, so
  it is refused.
- **Tests.** `ExporterTest.anEditedFileIsNoExport`, `StagedOutputTest.refusesResultThatHasBeenChanged`,
  `test_only_an_unchanged_result_is_replaced`.
- **Rerun.** `clients/03` exits 0.

## Retest

An independent tester (a model): On 4232225, a NetCDF file and a Zarr store that had been edited in place were refused, and unchanged outputs were replaced. An unchanged Zarr output of the last release is refused too, so a recurring job fails after the upgrade until it is removed.
