# K705: `~` of a boolean variable selects every reading

- **Found by** an independent tester (a model).
- **How it showed.** With a boolean `cloud` that xarray had written, `~cloud` selected 10 of 10 readings, and xarray 3.
- **Cause.** NetCDF stores a boolean as a byte, so `~` inverted its bits, and -1 and -2 are both true.
- **Fix.** From language version 3, `BooleanVariables` refuses a `~` of a variable whose values in the snapshot are all 0 or 1, unless an `&` with anything but another such inversion masks it. The error names `not`.
- **Rejected.** Making that `~` a negation would let one later tile with the value 2 change what a query means. Recording xarray's `dtype` attribute would miss stored tiles, and the masks of other writers.
- **Cost.** A bare `~flags` is refused while a real bit field has only 0 and 1; `-1 - flags` is the same number.
- **Test.** `BooleanVariablesTest`.
