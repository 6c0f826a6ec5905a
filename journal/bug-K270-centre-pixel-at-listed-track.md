# K270: centre pixel at listed track (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A pixel that lists both a scalar `center_lat` and `storm_lat(time)` is stored along the track.
- **Cause**, from the code. `PositionAmbiguity.listsPairBesideTrack` is false if both pairs are listed and the track is not a platform's.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k270_centre_pixel_at_listed_track.py`, expected to fail.
