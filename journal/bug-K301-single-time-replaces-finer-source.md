# K301: a single `time` replaced the times of the readings

- **Found by** a developer (a model), on c391550f.
- **How it showed.** Beside a scalar or constant `time`, the times in `obs_time(n)`, `time_utc(n)` or calendar fields were ignored.
- **Cause.** Only a declared number could replace a variable named `time`.
- **Fix.** The comparison of [K265](bug-K265-scalar-replaces-text-times.md).
- **Failed attempts.** None.
- **Cost.** A single time beside a varying one with an unknown name, such as `acq_time`, needs `--time`.
- **Tests.** `TimeComparisonTest.usesFinerSource`, `refusesAmbiguityWithFlagThatResolvesIt`.

## Retest

An independent tester (a model): On e23543c9, each reading got its `obs_time` beside a scalar `time`.
