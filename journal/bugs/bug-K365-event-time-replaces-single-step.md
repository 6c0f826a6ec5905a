# K365: a declared `time_of_max` replaced a single step

- **Found by** a developer (a model), while fixing [K353](bug-K353-cell-time-replaces-step.md). c391550f has the same code.
- **How it showed.** In a unit test, one step of a projected grid got the times of `time_of_max`, and no time where that was missing.
- **Cause.** Except on a latitude-longitude grid, `TimeFinder.detectRule` prefers any declared time with several values to a single `time`.
- **Fix.** It skips a time with the name of an event if that has missing values, or lies on a row or a column of a grid.
- **Failed attempts.** None.
- **Cost.** Such points with a scalar `time` need `--time`.
- **Second fix.** In an image, an event's time no longer applies even without missing values. An unlisted time per position with any other name, except one such as
  `acq_time`, causes a refusal if it is missing where a measurement is not, or spans more than two days in an image. Planning decodes it, and if it has missing
  values, the measurements of its shape.
- **Remains.** Such a measurement still applies if it drops no value and spans at most two days, or is not in an image. A swath with a scalar reference `time` and a
  declared `tb_time(scan, pixel)` has the same structure, and needs the time per pixel.
- **Tests.** `TimeComparisonTest.keepsReadingsOfNumericTime`, `refusesEventTimeWithMissingValuesAtPoints`, `refusesConflictingFinerNumber`, `usesDeclaredTimeOfSwathWithMissingValues`. `tests/known_bugs/scripts/k365_measurement_replaces_single_time.py` shows the remainder, and is expected to fail.

## Retest

An independent tester (a model): On d1b6e85c, the fix held in `inspect` of 480 layouts. On a projected grid, a declared `time_of_max` without gaps still applies, so the days of one product can differ.

An independent tester (a model): On 16ad2224, an event's time in an image was ignored. That caused K488 and K491.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: both times are declared, and a scalar dismisses nothing. `AmbiguousFilesTest` replaces the script.
