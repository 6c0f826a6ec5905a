# K269: offset beside text time (open)

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** `sst_dtime` and `delta_time` are not added to a reference time that is a text.
- **Cause**, from the code. The text branch of `TimeFinder.detectRule` does not call `createWithKnownOffset`.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k269_offset_beside_text_time.py`, expected to fail.
