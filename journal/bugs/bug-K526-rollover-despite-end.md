# K526: readings were moved a day past the stated end

- **Found by** an independent tester (a model), on be5af27e, in the retest of [K500](bug-K500-subset-after-midnight.md).
- **How it showed.** The evening and the morning of one day, joined in that order, had 12 of 24 readings a day late. No release did that.
- **Cause.** The rollover of K485 was refused only for a `time_coverage_end` before midnight.
- **Fix.** A file with one date and a rollover, or a start on the previous day, is refused if a reading would follow `time_coverage_end`, `end_time` or `stop_time` by over an hour.
- **Failed attempt.** Checking every file refused granules of one day that xarray had joined in order.
- **Cost.** Such a file needs `--time`, even if only its end attribute is wrong. Without an end, the joined file equals a track across midnight, and is read as one.
- **Test.** `PartialTimesTest.refusesReadingAfterEndAttribute`, `acceptsDailyFileWithEndAttribute`.

## Retest

An independent tester (a model): On c9500255, the script passed, but variants showed K531 and K532.
