# K18: vector bounds checks are off where uploaded bytes are decoded

- **Found by** an independent check of d6359ce (a model), from the code. No input that exploits it is known.
- **Cause.** `JvmSizing` turned off the Vector API's bounds checks for the whole compute JVM, which also validates uploads. A wrong
  length would have read or written outside an array.
- **Fix.** The option is removed.
- **Cost.** The option had saved 8% of the scan's time ([scan-passes.md](../scan-passes.md)).
- **Test.** `BoundsCheckTest` checks the options of each role.

## Retest

An independent tester (a model): Only read the change, and found no defect.

An independent tester (a model): On 61d18a1, the fix held.
