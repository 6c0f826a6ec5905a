# K813: The fix of K801 made fill codes coordinates

- **Found by.** An independent tester (a model), find value-fixes/02.
- **How it showed.** -32768 counted at 32.32 E among scattered points, and -9999 as a time.
- **Cause.** Any step was continuous among unordered points, and two values passed without a test.
- **Fix.** Values at a type's limit and common codes stay missing, and weak evidence gives a refusal.
- **Cost.** None was measured.
- **Tests.** `ValidReadingsTest.keepsCodesOutsideCorrectRangeMissing`.
