# K486: a missing part of a time dropped readings

- **Found by** an independent tester (a model), on 16ad2224. It is a regression from the fix of K407 and K412, and was in no release.
- **How it showed.** The sum of `ice` was 12 for 24 beside an `lst_dtime` with missing values. A partly missing `doy` beside a start attribute gave 8 for 12.
- **Cause.** `PartialTimes` replaced a complete time without a check for gaps.
- **Fix.** A reading without an offset keeps the reference time. Dates that are missing where a measurement is not are refused until `--time` is given.
- **Failed attempts.** None.
- **Cost.** Planning decodes the measurements if the dates have gaps.
- **Tests.** `PartialTimesTest.keepsReferenceTimeWhereOffsetIsMissing`, `refusesDatesThatDropMeasurement`.

## Retest

An independent tester (a model): On c5b43c87, the script passed, and `inspect` of offsets with gaps showed only documented changes.
