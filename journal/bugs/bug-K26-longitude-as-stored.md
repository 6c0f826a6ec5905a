# K26: `lon` in an expression is as stored

- **Found by** a comparison of everyday queries with xarray and NumPy, in an earlier check of d6359ce.
- **How it showed.** `-60 <= lon < 20` lost two thirds of the readings of an ASCAT file, which stores 0 to 360.
- **Cause.** Expressions read the stored column.
- **Fix.** The parser wraps `lon` in an operator that subtracts 360 from a value of at least 180. A query that was accepted before the upgrade keeps its old meaning; see [query-semantics.md](../query-semantics.md).
- **Cost.** One more operation per reading, in queries that use `lon`.
- **Tests.** `ExpressionTest.longitudeIsWrapped`, `ScanExamplesTest.expressionsAndPruningSeeWrappedLongitudes`. `tests/random_queries` draws such queries too.
- **Rerun.** There is no script in shared/bugs; `tests/random_queries/run` agrees with the reference.

## Retest

An independent tester (a model): On 4232225, filters and aggregates of `lon` over tiles of both conventions, with readings at exactly 180, matched NumPy.
