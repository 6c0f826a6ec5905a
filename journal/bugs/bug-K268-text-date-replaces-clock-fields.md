# K268: text date replaces clock fields

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A text date named `time` replaces the fields `hour` and `minute` with midnight.
- **Cause**, from the code. `TimeFinder.findTextTime` accepts a declared text without checking that it has a time of day.
- **Fix.** In the comparison of [K265](bug-K265-scalar-replaces-text-times.md), a text has the resolution of its last field, so the clock fields replace it.
- **Failed attempts.** None.
- **Cost.** A text date beside `hour` without date fields is refused, and no option combines the two.
- **Tests.** `TimeComparisonTest.usesFinerSource`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On e23543c9, the original script passed. The shared comparison of times caused K352, K353, K354 and K356.
