# K390: a cancelled removal of a coordinator was retried on the next leader

- **Found by** an independent tester (a model), in the retest of K371.
- **How it showed.** `set-coordinators A B` was interrupted, and `set-coordinators A B C` exited 0. If the leader changed within 7 s, C was removed.
- **Cause.** The first fix of [K291](bug-K291-nodes-miss-new-coordinator.md) kept the request pending, and `Forwarder` retries a pending request on a new leader.
- **Fix.** That delay is undone. The command waits after an addition instead, when no change is pending.
- **Cost.** See K291.
- **Test.** That of [K415](bug-K415-interrupted-replacement-retried.md) covers the retry.
- **Rerun.** The tester's script no longer reaches its trigger, since the first command ends before the interrupt. That of K371 passes, and that of K291 in 3 of 3 runs.

## Retest

An independent tester (a model): On 835affc9, an interrupted removal undid nothing. An interrupted addition showed K415.
