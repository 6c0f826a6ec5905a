# K303: a listed `start_time` replaced the date of a step

- **Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it on c391550f.
- **How it showed.** Date fields of 1 January beside a listed `start_time` of 22:00 on 31 December gave the latter. A numeric `start_time` also replaced clock fields.
- **Cause.** A text only had to be less than a day from midnight, on either side, and a number was not compared.
- **Fix.** In the comparison of [K265](bug-K265-scalar-replaces-text-times.md), a source refines a date only if it lies on that date.
- **Failed attempts.** None.
- **Cost.** A listed numeric `start_time` that contradicts the fields needs `--time`.
- **Tests.** `TimeComparisonTest.keepsDateOfStepBesideStartOnPreviousDay`, `refusesAmbiguityWithFlagThatResolvesIt`.

## Retest

An independent tester (a model): On e23543c9, date fields applied beside a start on the previous day.
