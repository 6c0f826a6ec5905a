# K225: a row with a scalar latitude is refused beside a track (open)

- **Found by** an independent tester (a model), in the retest of K218. d6359ce accepts the file.
- **How it shows.** `sel(lat=11)` of a regular grid beside `sat_lat(time)` is refused, with a message that names `--variables`. `sel(lat=[11])` is read.
- **Cause.** Not established; the track seems to count as the position of other readings if the chosen `lat` has no dimension.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k225_row_beside_track.py`, which is expected to fail.
