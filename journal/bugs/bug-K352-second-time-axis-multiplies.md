# K352: a second time axis multiplied the readings

- **Found by** an independent tester (a model), on e23543c9. It is a regression from the fix of [K265](bug-K265-scalar-replaces-text-times.md).
- **How it showed.** Beside a declared `time1` on a dimension of its own, the sum of 72 ones along `time` was 288.
- **Cause.** `TimeComparison.compareWithSeries` let any declared time replace the preferred one, and the tile kept the axes of both.
- **Fix.** A numeric time that is the measurements' coordinate variable, or is declared and varies, is not compared. A replacement adds a dimension only to a single time that is marked less strongly, which is the case of K265.
- **Failed attempts.** None.
- **Cost.** As on c391550f, a numeric `time(time)` with one step applies beside an undeclared finer time, such as `scanline_timestamps`, and so does `time` per line beside `pixel_time`. `--time` selects the finer one.
- **Tests.** `TimeComparisonTest.keepsReadingsOfNumericTime`, `refusesReplacementThatChangesReadingCount`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On d1b6e85c, the script passed, and no reading count differed from that of c391550f in 589 files.
