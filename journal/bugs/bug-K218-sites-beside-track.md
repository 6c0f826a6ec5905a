# K218: Sites selected from a series beside a track lost their measurement

- **Found by.** An independent tester (a model). d6359ce was right.
- **How it showed.** Beside `sat_lat(time)`, `bt(time, site)` became `bt_0` to `bt_4` at `time_coverage_start`, or was skipped, with exit status 0.
- **Cause.** Only an image could have a track. Beside a list of positions, the track owned every variable with its dimension, including the time.
- **Fix.** A measurement with the dimensions of both pairs stays with the chosen pair, and so does its time, unless that pair has its own.
- **Failed attempts.** None.
- **Cost.** Variables of the track alone, such as `vmax(time)`, are still skipped. d6359ce repeated them at each site, so the hash differs from its.
- **Tests.** `CoordinateChoiceTest.sharesTimeAxisWithTrack`, `sharesAuxiliaryTimeWithTrack`.
- **Rerun.** The tester's cases pass.

## Retest

An independent tester (a model): On bdb5c62f, the original cases passed; a variant is [K225](bug-K225-row-beside-track.md).
