# K531: an end without a time of day allowed a rollover

- **Found by** an independent tester (a model), on c9500255. It was in no release.
- **How it showed.** The last and the first hour of one day, joined in that order, had 12 of 24 readings a day late.
- **Cause.** The fix of K526 took such an end for the next midnight.
- **Fix.** It denotes the last millisecond of its day.
- **Cost.** The file needs `--time`.
- **Test.** `PartialTimesTest.refusesReadingAfterEndAttribute`.
- **Rerun.** The tester's script passes. There was no independent retest.
