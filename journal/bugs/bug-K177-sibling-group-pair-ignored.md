# K177: A variable got a plainly named pair's coordinates instead of its own

- **Found by.** An independent tester (a model).
- **How it showed.** `/Descending/second_d` was stored at the positions of `/Ascending/latitude`, and `sm_pm` at those of `latitude` beside
  `latitude_pm`.
- **Cause.** Beside a plainly named pair, another owned variables only if it was named after a sibling group.
- **Fix.** A pair of the same shape owns the measurements that share its qualifier, and those of its group if the chosen pair's group has
  measurements too. A platform's position and pairs such as `lat_error` or `lat_corrected` own nothing by these rules.
- **Cost.** Such variables are skipped unless `--variables` names them, so those tiles change their hash.
- **Tests.** `CoordinateChoiceTest.skipsMeasurementOfSecondPairBesidePlainOne`, `keepsVariablesThatShareQualifierWithErrorsOfCoordinates`.
- **Rerun.** The tester's script exits 0.

## Retest

An independent tester (a model): On efe81a3a, the fix held.
