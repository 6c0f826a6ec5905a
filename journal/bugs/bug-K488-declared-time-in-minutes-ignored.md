# K488: a declared `time_min` per pixel was ignored

- **Found by** an independent tester (a model), on 16ad2224. It is a regression from the fix of K365, and was in no release.
- **How it showed.** A swath with a listed `time_min(scan, pixel)` in minutes got its scalar `time`.
- **Cause.** Every event's name in an image denoted a measurement.
- **Fix.** Such a declared time applies if it is listed or has `axis`, or if `min` can mean its units and there is no `time_max`.
- **Failed attempts.** None.
- **Cost.** A declared, complete `time_of_max` that is listed as a coordinate replaces a single time, as on 835affc9.
- **Tests.** `TimeComparisonTest.usesDeclaredTimePerPixelInMinutes`, `usesEventTimeThatIsCoordinateOfImage`.

## Retest

An independent tester (a model): On c5b43c87, the script passed; nothing else was tried.
