# K212: a result that ended under a clock that was ahead has one copy

- **Found by** an independent tester (a model), from the code; a test with the injected clock showed it.
- **How it showed.** After the leader's clock was set back, a kept result got no second copy, and did not count as under-replicated.
- **Cause.** The copy waits until the result is 5 s old, and its age was negative.
- **Fix.** An end time more than 5 s in the future counts as old.
- **Cost.** None.
- **Test.** `QueryLifecycleTest.resultThatEndedUnderAClockThatWasAheadGetsItsSecondCopy`.

## Retest

An independent tester (a model): On c59ad42c, the fix held for 2 clock offsets.
