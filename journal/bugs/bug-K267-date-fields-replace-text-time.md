# K267: date fields replace text time

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** Fields `year`, `month` and `day` beside an unlisted text `time_utc` give midnight.
- **Cause**, from the code. `TimeFinder.preferStatedTime` considers only listed texts, and only beside scalar fields.
- **Fix.** In the comparison of [K265](bug-K265-scalar-replaces-text-times.md), a source that adds the time of day replaces a date.
- **Failed attempts.** None.
- **Cost.** Date fields beside a single time that cannot be used need `--time`.
- **Tests.** `TimeComparisonTest.usesFinerSource`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On e23543c9, the original script passed. The shared comparison of times caused K352, K353, K354 and K356.
