# K354: the comparison of times exhausted the heap

- **Found by** an independent tester (a model), on e23543c9. It is a regression from the fix of [K265](bug-K265-scalar-replaces-text-times.md).
- **How it showed.** With a heap of 1 GiB, a swath of 4000 by 4000 with several times per pixel was refused as `too_large`.
- **Cause.** Each source kept two decoded arrays, and each comparison allocated two more over the axes of both sources.
- **Fix.** The times of [K352](bug-K352-second-time-axis-multiplies.md) need no comparison. The others are compared as streams, and each alternative's decoded array is freed after its comparison.
- **Failed attempts.** None.
- **Cost.** Planning still decodes a declared time with one dimension, and the times that it compares, outside the heap estimate.
- **Tests.** `TimeComparisonTest.plansTimePerPixelWithoutDecoding`.
- **Rerun.** The tester's case passes.

## Retest

An independent tester (a model): On d1b6e85c, the script took 4.2 to 4.6 s and 1,130 to 1,134 MiB, against 4.2 to 7.2 s and 1,134 MiB on c391550f, in two runs each.
