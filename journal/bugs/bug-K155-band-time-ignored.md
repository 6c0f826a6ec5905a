# K155: A GeoTIFF from a series got the series' start

- **Found by.** An independent tester (a model).
- **Symptom.** Every day of a month was on its first.
- **Cause.** Only the copied global attributes were read.
- **Fix.** A band's `NETCDF_DIM_` time or `GRIB_VALID_TIME` comes first.
- **Cost.** Bands of different times are refused until `--variables` or `--time` decides.
- **Tests.** `GeoTiffTest.takesTimeOfBandFromSeriesThatGdalConverted`.
- **Case.** Its script passes.

## Retest

An independent tester (a model): On 4d34641, a GeoTIFF converted from a NetCDF step kept its acknowledgement, and those with a model calendar or month units were refused.
