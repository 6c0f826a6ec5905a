# K307: a record without a time is repeated at the times of a track (fixed)

- **Found by** a developer (a model), with the generator of [K244](bug-K244-unlisted-image-beside-track.md).
- **How it shows.** With `--lat` alone, a scalar `ssh` at a scalar `lat` is counted once per step of `gain(time)` and `sc_lat(time)`, if that is the file's only time.
  With `--variables ssh`, the file is refused until `--time` is given.
- **Cause.** The file has the dimensions and listings of a pixel's series with scalar metadata, which is repeated for every reading.
- **Partial fix.** The check of [K262](bug-K262-record-counted-per-sample.md) also refuses if every series describes the track: an attitude such as `roll`, an altitude,
  or a name with the track's qualifier, such as `sc_speed`.
- **Cost.** A site whose only series have such names, beside a scalar, needs `--variables` with `--lat`.
- **Remains** for a series of any other name. One pixel of a geostationary imager's series has `radiance(time)`, `sat_lat(time)`, a scalar `lat` and a scalar
  calibration constant such as `planck_fk1`. It differs only in its names, and is read correctly with the same flags, so a refusal would break it.
- **Tests.** `PlacementCheckTest.refusesToRepeatRecordAlongPlatformState`; `tests/known_bugs/scripts/k307_record_without_time_repeated.py`, expected to fail.

## Retest

An independent tester (a model): On 16ad2224, `inspect` refused the layout with `roll`.
- **Resolution.** [Layouts](../ingest-layouts.md) replaced the heuristics. Refused: the record and the series are two candidates. `AmbiguousFilesTest` replaces the script.
