# K971: a masked copy with another scalar coordinate was accepted

- **Found by** a test of `same_values`.
- **How it showed.** A copy with another `expver`, whose values beyond 3 sigma were masked, was accepted without a warning. Its readings counted twice.
- **Cause.** `SharedReadingCounter.mayBeCopies` excluded tiles with equal reading counts and different ranges. A mask changes the range but not the reading count.
- **Fix.** A variable's range excludes a copy only if its missing counts are equal too.
- **Cost.** Runs on one grid whose missing counts differ are now read. That was not timed.
- **Tests.** `PartnerToleranceTest.tileWithAnotherRangeMayBeACopyOnlyIfItsMissingCountDiffers`, and `test_masked_copy_with_another_scalar_coordinate_is_a_conflict` in `test_duplicates.py`.
