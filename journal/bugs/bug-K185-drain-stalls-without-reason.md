# K185: a drain stalls without a reason

- **Found by** an independent tester (a model). The report is lost, so this follows the code and the tests.
- **Cause.** `drain_obstacle` covered neither copies that keep failing nor a result that cannot be copied or recomputed.
- **Fix.** It states the latest copy's error if none has succeeded for 10 s, and names the query of such a result unless a recomputation is running.
- **Tests.** `failingCopiesAreAnObstacleToADrain` and `lostResultIsAnObstacleToADrainOnceItsRecomputationHasFailed` of `RepairProgressTest`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for six drains, each of which ended or gave a reason.
