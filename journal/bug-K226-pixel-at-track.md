# K226: a pixel is stored along a track if its time has another name (partly open)

- **Found by** an independent tester (a model), in the retest of [K219](bug-K219-pixel-at-track-or-site.md). d6359ce misreads the file too.
- **How it showed.** A selected pixel with `obs_time(t)` was stored along `sat_lat(t)`, without a warning.
- **Cause.** A pair counted as a track only beside a coordinate variable of times, or a variable named `time`.
- **Fix.** Beside a platform's position, any absolute time of that dimension counts.
- **Failed attempts.** A refusal alone: the `--lat` option that it named then gave the steps as components, all at the start time.
- **Remains.** A track that is no platform's, such as `storm_lat(t)`, still wins. That layout is also that of a record's scalar position beside its finer samples.
- **Cost.** See [K224](bug-K224-pixel-at-listed-scalar.md).
- **Tests.** `CoordinateChoiceTest.prefersListedScalarToSatelliteTrackWithAuxiliaryTime`; `tests/known_bugs/scripts/k226_pixel_at_track.py` is expected to fail.
