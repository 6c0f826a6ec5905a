# K262: record counted per sample

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** With `--lat`, one scalar record is counted once per sample of a finer track that has a platform's name, such as `sc_lat`, and its own time.
- **Cause**, from the code. `OtherGeolocations.isRecordOfSamples` excludes platform names, so the samples' time applies.
- **Fix.** `PlacementCheck` refuses to repeat a measurement at a single position along another pair's times if no stored measurement has that dimension.
  With `--lat` alone, it also refuses if the file has a single time, or one named after the track, and no series states the single position.
- **Failed attempts.** None.
- **Cost.** A pixel's series with scalar metadata and such a time needs `--variables` beside `--lat`. [K307](bug-K307-record-without-time-repeated.md) remains.
- **Test.** `PlacementCheckTest.refusesToRepeatRecordAtTimesOfPlatformTrack`. The tester's script passes.

## Retest

An independent tester (a model): On bf38bb59, the script passed; see also K244.
