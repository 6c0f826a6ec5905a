# K527: a sorted track with the date of its end was partly a day late

- **Found by** an independent tester (a model), on be5af27e, in the retest of [K500](bug-K500-subset-after-midnight.md).
- **How it showed.** After `sortby`, 6 of 12 readings were 24 hours late. 835affc9 stored all at the start.
- **Cause.** Only the first stored value was compared with a start on the previous evening.
- **Fix.** The refusal of [K526](bug-K526-rollover-despite-end.md).
- **Cost.** As for K526.
- **Test.** `PartialTimesTest.refusesReadingAfterEndAttribute`.

## Retest

An independent tester (a model): On c9500255, the script passed, but variants showed K533.
