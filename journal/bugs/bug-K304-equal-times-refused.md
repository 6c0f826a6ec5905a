# K304: two equal times were refused as ambiguous

- **Found by** an independent tester (a model), as a lead; a developer (a model) reproduced it on c391550f.
- **How it showed.** A file that listed `time_utc` and `datetime` with the same text was refused.
- **Cause.** `TimeFinder.choose` refused a tie without reading the values.
- **Fix.** The finest of the tied sources applies if the others agree with it.
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `TimeComparisonTest.acceptsUnrelatedAndAgreeingSources`.

## Retest

An independent tester (a model): On e23543c9, two equal text times were accepted.
