# K806: A further dimension in some files split a variable

- **Found by.** An independent tester (a model), find files/07.
- **How it showed.** An ERA5 file with `expver` became `t_0` and `t_1`, and `mean:t` omitted it.
- **Cause.** Nothing related `t` to `t_0`.
- **Fix.** The number of further dimensions is a [declaration](../variable-declarations.md) of the name without its indices. So are the names of dimensions without labels.
- **Cost.** A file of one level is a conflict beside files of several, instead of getting that level's name.
- **Tests.** `DeclarationsTest.relatesComponentsToTheirVariable`, `test_further_dimensions_must_agree`.
