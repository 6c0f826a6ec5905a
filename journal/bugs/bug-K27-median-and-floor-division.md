# K27: `median` is the lower middle value, and `1e16 // 3` rounds up

- **Found by** a comparison of everyday queries with xarray and NumPy, in an earlier check of d6359ce.
- **How it showed.** The median of TROPOMI methane was 1.2 ppb below that of NumPy.
- **Cause.** Percentiles never interpolated. `//` rounded a quotient that ends in a half to even.
- **Fix.** Percentiles interpolate as NumPy does by default, and `"method": "inverted_cdf"` gives the old result. `//` has the bits of `numpy.floor_divide`. A query that was accepted before the upgrade keeps its old meaning; see [query-semantics.md](../query-semantics.md).
- **Cost.** An interpolated percentile is always float64, and selection takes 85 bytes per cell, not 69.
- **Tests.** `PercentileTest.defaultMethodMatchesNumPy`, `ExpressionTest.evaluatesAsSpecified`, `HttpApiTest.storedQueryKeepsItsLanguageVersion`. `tests/random_queries` draws such queries too.
- **Rerun.** There is no script in shared/bugs; `tests/random_queries/run` agrees with the reference.

## Retest

An independent tester (a model): On 4232225, medians and percentiles of both methods over up to 160,000 values in a cell, and `//` of values up to 1e30, matched NumPy exactly in 400 random queries.
