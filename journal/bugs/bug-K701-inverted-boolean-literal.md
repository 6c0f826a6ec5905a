# K701: `~` of a condition with `True` or `False` selects every reading

- **Found by** an independent tester (a model); case `clients/02`.
- **How it showed.** `~((v > 23) & True)` selected 16 of 16 readings, and NumPy 8.
- **Cause.** The parser made `True` the constant 1, so the conjunction was a number, and `~` gave -1 or -2.
- **Fix.** In language version 3 the parser remembers which constants were boolean literals, and they are conditions. `~` of arithmetic on them is refused, as on
  any other conditions. The tree is otherwise unchanged, so a query differs between the versions only where a `~` does.
- **Compatibility.** Release 0.6.0 cannot read version 3, so below feature level 6 the leader stamps version 2, and refuses a query whose expressions would differ.
  Kept states have the version in their key, so each query scans once more after the upgrade.
- **Rejected.** Parsing `True` as `not 0` is shorter, but makes `flags & True == 1` ambiguous, and every query with a literal differ from version 2.
- **Tests.** `ExpressionTest`, `LanguageVersionsTest`.
