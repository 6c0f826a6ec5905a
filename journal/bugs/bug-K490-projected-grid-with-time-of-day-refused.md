# K490: a projected grid with a time of day per cell was refused

- **Found by** an independent tester (a model), on 16ad2224. It is a regression from the fix of K407, and was in no release.
- **How it showed.** One day with two-dimensional positions and `time_of_day`, `obs_hour` or `dtime` per cell was refused as ambiguous.
- **Cause.** Only a latitude-longitude grid kept its step.
- **Fix.** An image keeps its step too if it has a projection or several steps, or a time at midnight or noon and cells without that variable.
- **Failed attempts.** None.
- **Cost.** A swath with those properties keeps its single time, as on 835affc9: [K456](bug-K456-swath-resembles-daily-grid.md).
- **Tests.** `PartialTimesTest.keepsStepOfProjectedGrid`.

## Retest

An independent tester (a model): On c5b43c87, grids and their steps were accepted, but not one row of one step (K502).
