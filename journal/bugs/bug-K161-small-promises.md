# K161: four small promises of the clients and outputs

- **Found by** an independent tester (a model).
- **How it showed.** A `datetime64` bound was truncated to milliseconds where its text is rounded, and a 0-d array of one was refused. An
  aggregate named `-n` gave a NetCDF file that `nccopy` rejects. `--fill=-1` removed nothing from an `_Unsigned` byte.
- **Cause.** The Python client converted to milliseconds, or to an integer. NetCDF forbids a leading `-`. `Overrides.apply` did not
  reinterpret a fill value as unsigned.
- **Fix.** The client sends nanoseconds. Such a name is refused for `.nc` before the query runs. This change does not cover `--fill`.
- **Cost.** None.
- **Tests.** `test_numpy_times_are_rounded_like_text`, `ExporterTest.nameThatNetcdfForbidsIsRefusedBeforeTheQuery`.
- **Rerun.** The tester's script passes its three checks other than that of `--fill`.

## Retest

An independent tester (a model): On 4232225, a 0-d datetime64 and dates from 1500 to 9999 were accepted, and a NetCDF name that starts with `-` was refused. The rounding of times was only read, and `--fill` was not tried.
