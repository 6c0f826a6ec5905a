# K217: A one-step image beside a track lost its time

- **Found by.** An independent tester (a model). K203's fix caused it.
- **How it showed.** Beside `storm_lat(time)`, which `vmax(time)` lists, the image got `time_coverage_start`, 3 h off, or was refused without it.
- **Cause.** The track's one position counted as a separate record, which owned `/time`.
- **Fix.** It is a track, as it is with two steps, if a measurement has its time dimension and the image's dimensions.
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `CoordinateChoiceTest.sharesTimeAxisWithTrack`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On bdb5c62f, the 5 original cases passed.
