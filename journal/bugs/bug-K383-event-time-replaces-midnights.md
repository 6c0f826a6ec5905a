# K383: `time_of_max` replaced a `time` of midnights

- **Found by** an independent tester (a model) as a lead, in the retest of [K353](bug-K353-cell-time-replaces-step.md); a unit test reproduced it.
- **How it showed.** A declared `time_of_max(line, pixel)` without gaps replaced `time(line)`, which c391550f had kept.
- **Cause.** `TimeComparison` took it for the time of day of those midnights.
- **Fix.** A number with the name of an event never replaces a numeric `time` of several values.
- **Cost.** None.
- **Test.** `TimeComparisonTest.keepsReadingsOfNumericTime`.

## Retest

An independent tester (a model): On f7ba2a0f, `time(line)` was kept on a real cluster. `obs_time_min` counts as an event too, and is ignored as on c391550f.
