# K444: a download waited for a draining node without a reason

- **Found by** a developer (a model), who reproduced a lead.
- **How it showed.** A result's packs were lost while the only compute node that could hold its plan was draining, and a smaller one was live.
  `kelvin query` waited silently, and the status had no `reason`. The docs said that it fails after 15 s, which [K341](bug-K341-small-node-fails-download.md) had changed.
- **Cause.** Readers retry a recomputation that fails as `insufficient_nodes`, and only the leader's log had its error.
- **Fix.** That error, which names the nodes, is the status's `reason` until a node changes its state or a recomputation succeeds. `kelvin queries list` has that column.
  `kelvin query` prints it: while transfers are pending, it fetches the status every 5 s, for display only, and ignores a failure of that request.
  The wait itself remains, as for a dead node: every drain procedure ends it, with `--undo` or `remove-node`.
- **Failed attempt.** Without that request, `kelvin query` printed nothing in 220 s: it polled no status until all its pending transfers had ended.
- **Rejected.** Failing the download would fail it in a rolling restart. Using the draining node needs an exception per query in the choice of drivers, in admission and in the planner.
- **Cost.** A query that has succeeded can have a `reason`.
- **Tests.** `MixedNodeSizesTest.statusNamesTheDrainingNodeThatARecomputationWaitsFor`, `ResultDownloaderTest.reportsTheReasonWhileATransferIsPending`.
- **Rerun.** On real processes, `kelvin query` printed the reason once, after 22 s, and succeeded after the drain was undone.

## Retest

An independent tester (a model): On 8b9869ab, the status's `reason` named the draining node, and the recomputation ended after `--undo`.

An independent tester (a model): On c5b43c87, `kelvin query` printed the reason for one lost slice, but not within 90 s for 839 (K514).
