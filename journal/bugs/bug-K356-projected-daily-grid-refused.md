# K356: a projected grid with each cell's time was refused

- **Found by** an independent tester (a model), on e23543c9. It is a regression from the fix of [K265](bug-K265-scalar-replaces-text-times.md).
- **How it showed.** A grid with two-dimensional positions, one `time` step and a measurement `TB_time` was refused as ambiguous.
- **Cause.** Only a latitude-longitude grid kept its step beside a time per cell.
- **Fix.** A coordinate variable is not compared, as in [K352](bug-K352-second-time-axis-multiplies.md). A declared scalar also applies beside a number per cell that has an unknown name or missing values.
- **Failed attempts.** None.
- **Cost.** On a swath of that layout, the time per pixel needs `--time`, as on c391550f.
- **Tests.** `TimeComparisonTest.keepsReadingsOfNumericTime`.
- **Rerun.** The tester's case passes.
- **Also.** A grid with a scalar `time` and a listed `acquired(level)` was refused, which failed `test_level_keeps_its_name_however_files_state_it`.
  The step now applies if those times are within a day of it.

## Retest

An independent tester (a model): On d1b6e85c, the script passed.

An independent tester (a model): On f7ba2a0f, a grid kept its scalar `time` beside `acquired(level)`. So does one beside 24 hourly `valid_time(step)` values, as on c391550f.
