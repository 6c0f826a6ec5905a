# K262: record counted per sample (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** With `--lat`, one scalar record is counted once per sample of a finer track that has a platform's name, such as `sc_lat`, and its own time.
- **Cause**, from the code. `OtherGeolocations.isRecordOfSamples` excludes platform names, so the samples' time applies.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k262_record_counted_per_sample.py`, expected to fail.
