# K225: a row with a scalar latitude is refused beside a track

- **Found by** an independent tester (a model), in the retest of K218. d6359ce accepts the file.
- **How it shows.** `sel(lat=11)` of a regular grid beside `sat_lat(time)` is refused, with a message that names `--variables`. `sel(lat=[11])` is read.
- **Cause.** `OtherGeolocations.sharesTimeAxis` took a pair whose latitude has no dimension for a single record, and ignored the longitude's. The track then owned the time.
- **Fix.** The dimensions of both count.
- **Failed attempts.** None.
- **Cost.** None seen.
- **Test.** `PositionAmbiguityTest.readsRowWithScalarLatitudeBesideTrack`.

## Retest

An independent tester (a model): On efe81a3a, the fix held.
