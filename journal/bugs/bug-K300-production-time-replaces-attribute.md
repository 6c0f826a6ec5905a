# K300: a production time replaced the start attribute

- **Found by** a developer (a model), on c391550f.
- **How it showed.** With a numeric scalar `processing_time` and `time_coverage_start`, the readings were stored at the former.
- **Cause.** Any variable with the units of a time outranked the attribute.
- **Fix.** An undeclared name with a word such as `processing` or `creation` is no source of time.
- **Failed attempts.** None.
- **Cost.** A file with no other time needs `--time`.
- **Tests.** `TimeComparisonTest.acceptsUnrelatedAndAgreeingSources`.

## Retest

An independent tester (a model): On e23543c9, the start attribute applied beside `processing_time`.
