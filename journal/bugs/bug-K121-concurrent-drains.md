# K121: concurrent drains empty a role

- **Found by** an independent tester (a model).
- **How it showed.** Two drains within one commit's latency both got 200.
- **Cause.** The check read a flag that only the commit sets.
- **Fix.** The check also counts drains whose commit is in flight.
- **Cost.** None.
- **Tests.** `RepairProgressTest.drainIsRefusedIfTheRemainingNodeIsAboutToDrain`.
- **Case.** operator/08 passes.

## Retest

An independent tester (a model): On ee343f2, six concurrent drains of all storage and compute nodes left two storage nodes and one compute node.
