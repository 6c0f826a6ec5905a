# K353: a measurement's times replaced the steps of a grid's subset

- **Found by** an independent tester (a model), on e23543c9. It is a regression from the fix of [K265](bug-K265-scalar-replaces-text-times.md).
- **How it showed.** A row, a column or points of a grid lost the readings where `time_of_max` was missing: sums of 12, 18 and 9 ones were 8, 12 and 6.
- **Cause.** Only a whole latitude-longitude grid kept its steps, and a declared replacement was not checked for missing values.
- **Fix.** The steps are not compared, as in [K352](bug-K352-second-time-axis-multiplies.md). No replacement of the comparison may lack a time that the preferred source has. A row, a column or a cell also keeps a declared scalar step.
- **Failed attempts.** None.
- **Cost.** A finer time with missing values beside an undeclared single time needs `--time`. For a single step, see [K365](bug-K365-event-time-replaces-single-step.md).
- **Tests.** `TimeComparisonTest.keepsReadingsOfNumericTime`, `refusesReplacementThatChangesReadingCount`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On d1b6e85c, the script passed. K383 remained.
