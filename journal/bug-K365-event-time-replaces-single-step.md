# K365: a declared `time_of_max` replaced a single step

- **Found by** a developer (a model), while fixing [K353](bug-K353-cell-time-replaces-step.md). c391550f has the same code.
- **How it showed.** In a unit test, one step of a projected grid got the times of `time_of_max`, and no time where that was missing.
- **Cause.** Except on a latitude-longitude grid, `TimeFinder.detectRule` prefers any declared time with several values to a single `time`.
- **Fix.** It skips a time with the name of an event if that has missing values, or lies on a row or a column of a grid.
- **Failed attempts.** None.
- **Cost.** Such points with a scalar `time` need `--time`. A declared time with any other name still applies, missing values included, as in a swath with a lost scan line.
- **Tests.** `TimeComparisonTest.keepsReadingsOfNumericTime`, `refusesEventTimeWithMissingValuesAtPoints`. `tests/known_bugs/scripts/k365_measurement_replaces_single_time.py` shows the remainder, and is expected to fail.

## Retest

An independent tester (a model): On d1b6e85c, the fix held in `inspect` of 480 layouts. On a projected grid, a declared `time_of_max` without gaps still applies, so the days of one product can differ.
