# K246: a text date moved the readings to midnight

- **Found by** an independent tester (a model).
- **How it showed.** A file that starts at 15:05 and lists `utc_date = "2020-01-01"` was stored at 00:00, also beside `utc_time` or calendar fields.
- **Cause.** The fix of [K241](bug-K241-text-time-of-one-step.md) took a date without a time of day for an instant.
- **Fix.** An undeclared text applies only if it has a date and a time of day. Either part alone must agree with the start attribute. An instant that contradicts calendar fields without seconds is refused.
- **Failed attempts.** None.
- **Cost.** One step of a daily series with text dates needs `--time`, unless the start attribute has its date.
- **Tests.** `SingleStepTimeTest.keepsStartAttributeBesideItsDateAndTimeOfDay`, `replacesCalendarFieldsOnlyByTextThatRefinesThem`.

## Retest

An independent tester (a model): On eb023f09, the original case passed. Variants led to K268.
