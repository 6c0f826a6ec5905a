# K240: a grid's measurement that lists a track was skipped, or stored along it

- **Found by** a developer (a model), in the comparison of [K226](bug-K226-pixel-at-track.md#second-fix).
- **How it showed.** After `set_coords(["storm_lat", "storm_lon"])`, `--variables bt` stored the pixels of `bt(time, lat, lon)` as components along the track. A column was skipped.
- **Cause.** xarray omits coordinate variables from `coordinates`, so `bt` seemed to list the track in place of its axes.
- **Fix.** A coordinate variable counts as listed, unless a listed latitude has its dimensions.
- **Failed attempts.** None.
- **Cost.** None seen.
- **Test.** `PositionAmbiguityTest.keepsGridAxesOfMeasurementThatListsTrack`.

## Retest

An independent tester (a model): On efe81a3a, the fix held.
