# K302: a scalar `mjd` in days gave way to the start attribute

- **Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it on c391550f.
- **How it showed.** One step with an unlisted `mjd` in `days` was stored at `time_coverage_start`.
- **Cause.** Every unlisted scalar with the units of a duration was ignored.
- **Fix.** A value above 366 days counts from an epoch. It is refused unless it agrees with the attribute.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--time 'mjd=days since 1858-11-17'`.
- **Tests.** `TimeComparisonTest.refusesAmbiguityWithFlagThatResolvesIt`.

## Retest

An independent tester (a model): On e23543c9, a scalar `mjd` that differs from the attribute was refused.
