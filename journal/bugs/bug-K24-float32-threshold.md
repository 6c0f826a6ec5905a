# K24: a float32 variable is compared with a float64 constant

- **Found by** a comparison of everyday queries with xarray and NumPy, in an earlier check of d6359ce.
- **How it showed.** `sea_ice_fraction >= 0.95` selected 68,446 readings of an OISST file where xarray selects 71,739.
- **Cause.** The float32 0.95 is below the float64 0.95.
- **Fix.** The parser marks a constant that is compared with a bare variable, and each tile rounds it if the variable decodes to float32 there. A query that was accepted before the upgrade keeps its old meaning; see [query-semantics.md](../query-semantics.md).
- **Remainder.** A float32 variable with a float64 `scale_factor` of 1 or `add_offset` of 0 decodes to float64, which a tile did not record. A flag of its
  column now does (`PackingTest.float64ScaleOfOneMakesTheDecodedTypeFloat64`). The reference disagreed with 61d18a1 on such a file, and agrees now.
- **Cost.** Such a file has another content hash, so its rerun is a conflict until `--replace` stores it again.
- **Tests.** `ExpressionTest.constantIsRoundedForABareFloat32Variable`, `ScanExamplesTest.thresholdHasThePrecisionOfEachTile`. `tests/random_queries` draws such queries too.
- **Rerun.** There is no script in shared/bugs; `tests/random_queries/run` agrees with the reference.

## Retest

An independent tester (a model): On 4232225, 400 random queries compared thresholds over float32, float64 and packed tiles of one dataset with NumPy, with no difference. A result of the last release kept its bits and data types after the upgrade and after a recomputation.

An independent tester (a model): On 25a9bd1, the fix held for 27 thresholds over 5 packings, against NumPy.
