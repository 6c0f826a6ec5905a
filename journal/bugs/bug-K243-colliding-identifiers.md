# K243: `a+b` and `a-b` of separate files were averaged as `a_b`

- **Found by** an independent tester (a model).
- **How it showed.** Both files were accepted without a message, and the mean of `a_b` mixed them.
- **Cause.** Two sources of one name were compared only by group and label.
- **Fix.** The catalog and the command also reject names that differ but give one identifier (`Sources.haveCollidingNames`).
- **Failed attempts.** None.
- **Cost.** A product that renames `sst-1km` to `sst_1km` needs `--assume-same-groups`. Tiles of earlier releases record no sources, and are not compared.
- **Test.** `test_names_with_one_identifier_are_a_conflict`.

## Retest

An independent tester (a model): On efe81a3a, the fix held, but `r[1]` and `r(1)` still mixed, because brackets were taken for a label. Whole sources are now compared too (`test_brackets_of_a_name_are_compared`).

An independent tester (a model): On 8c01bc3c, that comparison made a flattened `night_sst` conflict with `night/sst`. It now omits the group (`flattenedNameDoesNotCollideWithItsPath`).

An independent tester (a model): On bf38bb59, `a+b` against `a-b` was a conflict.
