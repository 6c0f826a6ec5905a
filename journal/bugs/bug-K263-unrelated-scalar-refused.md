# K263: unrelated scalar refused

- **Found by** an independent tester (a model), on eb023f09.
- **How it shows.** A scalar such as `utc_offset`, or a listed time of `N/A`, beside a start attribute causes a refusal.
- **Cause**, from the code. `TimeFinder.isPossibleStepTime`, of K247's fix, accepts every name of a time, and does not read numbers. The fix stays, since K247 gave wrong times.
- **Fix.** Offsets from UTC and single placeholders are no source in the comparison of [K265](bug-K265-scalar-replaces-text-times.md).
- **Failed attempts.** None.
- **Cost.** None.
- **Tests.** `TimeComparisonTest.acceptsUnrelatedAndAgreeingSources`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On e23543c9, the original script passed. The shared comparison of times caused K352, K353, K354 and K356.
