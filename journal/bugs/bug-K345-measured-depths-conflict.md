# K345: measured depths were taken for nominal levels

- **Found by** an independent tester (a model), on bf38bb59. A regression by the fix of [K256](bug-K256-label-of-two-dimensions.md).
- **How it showed.** Of two casts with `z(profile=1, obs)`, the second was a `conflict`. So were files with an empty second profile, or a constant `prn(time, slot)`.
- **Cause.** `LabelDetails` counted any single row of 3 digits, and inferred repetition from the dimensions.
- **Fix.** Values must occur twice, or as a single row apply to several readings. Outside images and grids, only spectral and vertical coordinates count.
- **Failed attempts.** None.
- **Cost.** As on c391550f, the nominal levels `z(profile=1, obs)` of a single profile, and an `angle(time, beam)` along a track, do not identify components.
- **Test.** `test_constant_measured_coordinate_may_differ`. The tester's script passes.

## Retest

An independent tester (a model): On d1b6e85c, the script passed, and 109 subsets and concatenations of real files were planned as on c391550f.
