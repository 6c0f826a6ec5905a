# K814: The fix of K804 applied a text range to packed values

- **Found by.** An independent tester (a model), find value-fixes/03.
- **How it showed.** `"0 - 1"` with the scale 1e-4 kept only the packed 0 and 1.
- **Cause.** A text of whole numbers had an integer type.
- **Fix.** Such a range, and `ValidRange`, get the test of a floating-point range. A variable with a flag between 0 and 100 is categorical, and its flags are no codes (find value-fixes/06, `keepsPackedClasses`).
- **Cost.** None was measured.
- **Tests.** `ValidReadingsTest.readsTextRangeInUnpackedValues`.
