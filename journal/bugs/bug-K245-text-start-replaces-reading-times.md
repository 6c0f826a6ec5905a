# K245: a listed text start time replaced the times of the readings

- **Found by** an independent tester (a model).
- **How it showed.** With `time(n)` in `seconds` and a listed text `start_time`, all readings were stored at the start, without a warning.
- **Cause.** The fix of [K241](bug-K241-text-time-of-one-step.md) accepted the text before the check for time variables with unusable units or dimensions. A declared single text, such as one named `time`, also bypassed that check.
- **Fix.** The text of a single step is considered only after that check. A declared single text is checked for finer times, as a numeric one is.
- **Failed attempts.** None.
- **Cost.** Such a file needs `--time 'PATH=UNITS'`.
- **Tests.** `SingleStepTimeTest.refusesUnusableReadingTimeBesideText`.

## Retest

An independent tester (a model): On eb023f09, the original case passed. Variants led to K264.
