# K430: a track with plain names outranked the measurements' coordinates

- **Found by** a developer (a model), with the generator of [K244](bug-K244-unlisted-image-beside-track.md).
- **How it showed.** Beside `latitude(scan)` and `roll(scan)`, `bt(scan, pixel)` at `nav_lat(scan, pixel)` was skipped with a warning. `bt(t)` at `tangent_lat(t)`
  was stored at a `latitude(t)` that the file describes as "Sub-satellite latitude".
- **Cause.** In `PlacementCheck`, plain names made every other pair secondary.
- **Fix.** The file is refused until `--lat` is given if the track is described as the satellite's, locates only attitudes and altitudes, or is coarser than an image
  or a list of footprints whose measurements it has no counterpart of. Higher sampling rates, corners and magnetic coordinates stay secondary.
- **Failed attempts.** Counting any longer list as finer refused 78 right reads, such as stations beside a storm's track, and a ship's series beside its navigation log.
- **Measured.** A new generator read 50,400 layouts in memory with four sets of flags. Of 11,750 wrong reads, 5,803 are now refused, 88 of them by the fix of
  [K307](bug-K307-record-without-time-repeated.md). All 148,169 right reads stay right. 88 others are K307, and 5,859 are [K431](bug-K431-undescribed-plain-track.md).
- **Cost.** 2,540 descriptions of 928 real files, failing inputs, fixtures and generated ordinary layouts were compared with those of the previous build. This fix changes one:
  a limb sounder's file without `coordinates` attributes, whose `o3(profile, level)` was skipped beside `tangent_lat(profile, level)`, needs `--lat`.
- **Tests.** `PlacementCheckTest.refusesPlainTrackThatSkipsMeasurement`, `refusesPlainPairDescribedAsSatellitePosition`, `acceptsPlainTrackOfMeasurements`.

## Retest

An independent tester (a model): On 16ad2224, in `inspect`, altimeters with eight kinds of finer coordinates were read as before. A radio occultation with `lat_tp` now needs `--lat`.
