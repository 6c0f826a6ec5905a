# K324: an `np.longdouble` in a Python query raised RecursionError

- **Found by** an independent tester (a model) as a lead; a developer (a model) reproduced it.
- **How it showed.** `client.query` failed for a `bbox` of that type.
- **Cause.** The JSON encoder converted NumPy scalars with `item()`, which returns an extended-precision number unchanged.
- **Fix.** A real one is rounded to float64, and a complex one raises `InvalidQueryError`.
- **Test.** `test_extended_precision_numbers_are_rounded_or_refused`.

## Retest

An independent tester (a model): On bf38bb59, a `longdouble` box worked, and a complex one raised `InvalidQueryError`.
