# K226: a pixel is stored along a track if its time has another name

- **Found by** an independent tester (a model), in the retest of [K219](bug-K219-pixel-at-track-or-site.md). d6359ce misreads the file too.
- **How it showed.** A selected pixel with `obs_time(t)` was stored along `sat_lat(t)`, without a warning.
- **Cause.** A pair counted as a track only beside a coordinate variable of times, or a variable named `time`.
- **Fix.** Beside a platform's position, any absolute time of that dimension counts.
- **Failed attempts.** A refusal alone: the `--lat` option that it named then gave the steps as components, all at the start time.
- **Cost.** See [K224](bug-K224-pixel-at-listed-scalar.md).
- **Tests.** `CoordinateChoiceTest.prefersListedScalarToSatelliteTrackWithAuxiliaryTime`.

## Second fix

- **Cause.** The check for ambiguity ran only for one plain scalar beside a recognized time axis, so `storm_lat(t)` still won.
- **Fix.** `PositionAmbiguity` checks the preferred pair against each single position, per measurement and whatever the time is. It refuses what the file
  does not state. With `--lat`, a time of any name or form (number, text, calendar fields) is shared with the track. `isOnTimeAxis` is removed.
- **Failed attempts.** GLM's `goes_lat_lon_projection` counted as a position, which refused the real file. A shared time step of length 1 counted as a statement
  for `storm_lat`, which refused lists of sites.
- **Measured.** Of 3,240 selections written by xarray, 612 had a wrong position, 410 a wrong time and 60 their steps as components; now none has. 2,172 are
  right, 993 refused, and in 75 an unlisted `nav_lat` loses to a listed track, so that its measurement is skipped with a warning, as before. With `--lat`,
  3,132 are right, and 108 also ask for `--time`.
- **Cost.** 46 of the 1,525 that were right need `--lat`. So do some selections of one record from the real GLM and Jason files, in which xarray listed both pairs.
  The other right files keep their positions, times and variable names.
- **Tests.** `PositionAmbiguityTest.refusesScalarBesideTrackWithAuxiliaryTime`, `refusesTrackThatOnlyOtherVariablesListBesidePlainOne`, `readsOwnPositionOrNamesOptionThatDoes`.

## Retest

An independent tester (a model): On efe81a3a, the original file was refused, where its former script required a correct read. Variants led to K260 and K261.
