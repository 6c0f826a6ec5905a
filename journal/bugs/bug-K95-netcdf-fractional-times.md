# K95: xarray reads NetCDF times with milliseconds 64 ns off

- **Found by** an independent tester (a model); case `outputs/07`.
- **How it showed.** The difference of the NetCDF and Zarr outputs had no time step.
- **Cause.** xarray multiplies float64 times to nanoseconds, which rounds unless they are whole seconds.
- **Fix.** The epoch has the milliseconds of the query's start, so every step starts after whole seconds.
- **Cost.** The last bound is still rounded if the end has other milliseconds than the start.
- **Tests.** `test_netcdf_times_with_milliseconds_are_exact`.
- **Rerun.** `outputs/07` exits 0.

## Retest

An independent tester (a model): On 4232225, steps that start at .123 s had the same times in the NetCDF, Zarr, HTTP and Python results, with two NetCDF readers.
