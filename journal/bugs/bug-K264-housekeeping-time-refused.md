# K264: housekeeping time refused

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A listed text time beside a housekeeping time such as `att_time(a)` causes a refusal.
- **Cause**, from the code. `checkNoReadingTime`, of K245's fix, also throws for times that do not fit the readings. The fix stays, since K245 gave wrong times.
- **Fix.** A time that does not fit the readings is checked only if the file's start would apply. It is then refused only if it is declared, has a name such as `scan_time`, or has the length of a dimension of the readings.
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `TimeComparisonTest.acceptsUnrelatedAndAgreeingSources`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On e23543c9, the original script passed. The shared comparison of times caused K352, K353, K354 and K356.
