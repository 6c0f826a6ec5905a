# K269: offset beside text time

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** `sst_dtime` and `delta_time` are not added to a reference time that is a text.
- **Cause**, from the code. The text branch of `TimeFinder.detectRule` does not call `createWithKnownOffset`.
- **Fix.** A text `time` gets its offset as a number does, also with `--time OFFSET`. Beside any other single time, `sst_dtime` is refused. `--time 'PATH=UNITS'` is refused for a text, whose parsed milliseconds it reinterpreted.
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `TimeComparisonTest.usesFinerSource`, `addsOffsetOfFlagToText`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On e23543c9, the original script passed. The shared comparison of times caused K352, K353, K354 and K356.
