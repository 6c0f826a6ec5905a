# K29: `cell_methods` claims an area mean for a mean of readings

- **Found by** an earlier check of d6359ce.
- **How it showed.** The label was `area: time: mean`; for global SST the mean of readings is 286.8 K, and the area mean 291.3 K.
- **Cause.** In CF, `area: mean` is weighted by area.
- **Fix.** The label is `time: lat: lon: mean (unweighted, of the readings in the cell)`.
- **Cost.** None.
- **Tests.** `test_mean_is_not_labelled_as_an_area_mean`.
- **Rerun.** There is no script in shared/bugs.

## Retest

An independent tester (a model): On 4232225, the NetCDF output's `cell_methods` claimed no area mean, and CDO and xarray read the file.
