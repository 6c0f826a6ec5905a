# K265: scalar replaces text times (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A numeric scalar such as `processing_time` replaces the text `time(n)` of the readings.
- **Cause**, from the code. `TimeFinder.detectRule` considers text only if there is no absolute numeric time.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k265_scalar_replaces_text_times.py`, expected to fail.
