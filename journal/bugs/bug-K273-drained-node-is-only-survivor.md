# K273: one compute node's crash fails queries while the other drains

- **Found by** an independent tester (a model), on c391550f.
- **How it showed.** One of two compute nodes was drained, and the other crashed. A running query failed with `insufficient_nodes`.
- **Cause.** The choice of a driver, the check of a new query, admission and the member list that drivers plan with all omitted draining nodes.
- **Fix.** They all use `Membership.isExcludedByDrain`, which is false while no compute node that is not draining is live or presumed live.
- **Cost.** A node that was reported as drained can get queries again. Stopping it then makes them redo its work.
- **Limits**, from the code. There is no fallback while a node that is not draining is live, even if it cannot work or is too small for the query.
- **Test.** `DrainFaultsTest.queriesFallBackOnADrainedNodeUntilTheDeadNodeReturns`. The tester's script passes.

## Retest

An independent tester (a model): On dd03b451, the script passed, as did the load runs of K275.
