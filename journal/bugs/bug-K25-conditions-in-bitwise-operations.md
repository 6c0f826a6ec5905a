# K25: `~(a < 4)` and `a >= 4 & b == 0` pass every reading

- **Found by** a comparison of everyday queries with xarray and NumPy, in an earlier check of d6359ce.
- **How it showed.** Both filters selected every reading.
- **Cause.** `~` was always bitwise, and -1 and -2 are both true. Python reads the second as a chain around `4 & b`.
- **Fix.** `~` of a condition is `not`. Such a chain is invalid, and the message shows the parentheses. A query that was accepted before the upgrade keeps its old meaning; see [query-semantics.md](../query-semantics.md).
- **No bug.** `~((a > 3) * (a < 8))` and `~((a > 3) & True)` invert bits. The contract and its reference list what a condition is, and a product or a
  constant is none. [The manual](../../docs/queries.md) says so, and `ExpressionTest` has the case.
- **Cost.** A deliberate chain such as `0 < flags & 3 < 3` now needs parentheses.
- **Tests.** `ExpressionTest.evaluatesAsSpecified` and `rejectsInvalidSyntax`. `tests/random_queries` draws such queries too.
- **Rerun.** There is no script in shared/bugs; `tests/random_queries/run` agrees with the reference.

## Retest

An independent tester (a model): On 4232225, random nestings of `~ & | ^` matched NumPy, and ambiguous chains were refused. On 1a3ca30, `~((a > 3) * (a < 8))` and `~((a > 3) & True)` still pass every reading, unlike NumPy.
