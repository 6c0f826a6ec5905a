# K270: centre pixel at listed track

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A pixel that lists both a scalar `center_lat` and `storm_lat(time)` is stored along the track.
- **Cause**, from the code. `PositionAmbiguity.listsPairBesideTrack` is false if both pairs are listed and the track is not a platform's.
- **Fix.** `PlacementCheck` refuses a stored measurement that fits a pair with other values equally well. See [K244](bug-K244-unlisted-image-beside-track.md).
- **Failed attempts.** None.
- **Cost.** A true track without plain names needs `--lat` beside a scalar `center_lat`, unless its measurements list only the track or share its qualifier.
- **Test.** `PlacementCheckTest.refusesTrackForSeriesOfPixel`. The tester's script passes.

## Retest

An independent tester (a model): On bf38bb59, the script passed; see also K244.
