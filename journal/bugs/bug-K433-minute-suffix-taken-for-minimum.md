# K433: `obs_time_min` in minutes was taken for the time of a minimum

- **Found by** an independent tester (a model) as a lead, in the retest of [K383](bug-K383-event-time-replaces-midnights.md). A unit test reproduced it.
- **How it showed.** Points with `obs_time_min(n)` were all stored at a scalar `time`.
- **Cause.** The word `min` always denoted an event.
- **Fix.** Such a name counts as an observation name if its units are minutes and the file has no `obs_time_max`.
- **Failed attempts.** None.
- **Cost.** A rerun over such a file needs `--replace`.
- **Test.** `TimeComparisonTest.readsMinSuffixAsMinutesUnlessFileHasMaximum`.

## Retest

An independent tester (a model): On 16ad2224, `obs_time_min` and `scan_time_min` applied, but `time_min` did not (K488).
