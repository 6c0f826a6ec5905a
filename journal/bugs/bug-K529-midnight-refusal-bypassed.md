# K529: three layouts bypass the refusal at midnight (fixed)

- **Found by** an independent tester (a model), on be5af27e, in the retest of [K500](bug-K500-subset-after-midnight.md).
- **How it showed.** Readings after midnight are a day early with the units `seconds of day` if they are up to 12 hours before the start's time of day,
  and in a subset with `hour_utc`, `minute_utc` and a scalar `time`, both with `--time hour_utc` and if all hours are 0. 835affc9 has all three.
- **Cause.** `TimeFinder.createTimeOfDay` refuses nothing, `hasOtherDates` takes minutes for dates, and `findUnusedVariables` ignores a clock of zeros.
- **Fix.** None was tried, for lack of time.
- **Cost.** None.
- **Test.** `tests/known_bugs/scripts/k529_seconds_of_day_before_start.py` shows the first layout, and is expected to fail.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: the rollover modes disagree. `AmbiguousFilesTest` replaces the script.
