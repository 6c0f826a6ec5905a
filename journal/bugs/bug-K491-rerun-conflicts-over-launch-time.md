# K491: a rerun conflicted over an unchanged file with `launch_time`

- **Found by** an independent tester (a model), on 16ad2224. It is a regression from the fix of K365, and was in no release.
- **How it showed.** Sondes with a declared `launch_time(sonde)` that 835affc9 had stored got `conflict`.
- **Cause.** The time was rejected as an event's, chosen again by comparison, and then also stored as a variable.
- **Fix.** The rule for images covers only a time per pixel.
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `TimeComparisonTest.launchTimePerProfileIsNoVariable`.

## Retest

An independent tester (a model): On c5b43c87, the script passed, and a sonde's subsets were read as by 835affc9.
