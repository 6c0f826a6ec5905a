# K505: days of February were stored in January (partly open)

- **Found by** an independent tester (a model), on c5b43c87. 835affc9 stored all readings at the start.
- **How it showed.** With `year`, `day` = 28, ..., 31, 1, ..., 8 and a start of 28 January, 8 of 12 readings were stored on 1 to 8 January.
- **Cause.** `DayField` ignored a start in January.
- **Fix.** An undescribed day that precedes the start by over a day is refused in January too.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--time` or the `long_name` "day of year". If no day precedes the start, as with a start on 1 January, the values are valid days of the year and are still read so.
- **Tests.** `DayFieldTest.refusesDaysBeforeStartInJanuary`; for the remainder, `tests/known_bugs/scripts/k505_days_of_two_months.py`, expected to fail.

## Retest

An independent tester (a model): On be5af27e, the script passed; nothing else was tried.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: `day` has no role until a layout gives it one. `AmbiguousFilesTest` replaces the script.
