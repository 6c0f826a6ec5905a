# K244: an image with an unlisted pair is skipped beside a listed track

- **Found by** a developer (a model), in the comparison of [K226](bug-K226-pixel-at-track.md#second-fix).
- **How it shows.** If `vmax` lists `storm_lat` and `bt` does not list `nav_lat`, only `vmax` is ingested, at its correct positions. A warning names the other pair.
- **Cause.** Among pairs without plain names, a listed one is preferred.
- **Fix.** `PlacementCheck` compares the selected variables with every other pair, whichever preference won. It refuses a file if a measurement is skipped,
  located or repeated only by that preference. This also fixes K262, K270 and K305.
- **Failed attempts.** A first version refused `--lat` for one record beside its samples, and `--variables` for a scalar that lists GLM's `lat_field_of_view`.
- **Measured.** A generator read 32,640 layouts in memory with up to seven sets of flags, 212,160 reads in all, and judged the main or requested measurement.
  Of 14,880 that were wrong on c391550f, 8,704 are refused and 88 right. No right read became wrong. With `--lat`, `--variables` and `--time`, none is wrong.
- **Still wrong** in that generator: 6,088 reads. In 3,558 the track has the plain name `latitude`, and wins by the documented preference. Most others request a
  variable that lists neither pair, or both. The rest are [K307](bug-K307-record-without-time-repeated.md), scalars that resemble metadata, steps that become
  components beside a scalar `time`, and 30 reads of one step in which both pairs have one position.
  [K430](bug-K430-plain-track-outranks-measurements.md) fixes some of these classes, and [K431](bug-K431-undescribed-plain-track.md) has the open ones.
- **Cost.** 3,120 of the 173,351 right reads need `--lat`. So does a Jason file in which xarray lists both pairs on the 20 Hz variables, which were stored at the
  1 Hz positions. 326 reads of the real files, failing inputs and fixtures have the same descriptions as on c391550f.
- **Tests.** `PlacementCheckTest.refusesTrackThatOnlyAnotherVariableLists`, `keepsImageOfOneStepWithoutTimeVariable`, `acceptsListedPairBesideMetadata`.

## Retest

An independent tester (a model): On bf38bb59, the script passed, and none of over 1,300 files that both builds accept changed its positions or time. The fix caused the false refusals of K347.
