# K236: small compute nodes still fail a query while the large ones restart (open)

- **Found by** an independent tester (a model), in the retest of [K231](bug-K231-plan-exceeds-smallest-node.md).
- **How it shows.** Two nodes of 256 MiB run a plan of 12 MB, and one of 8 MiB joins. If both large nodes are down for 8 s, the query is `refused`.
  With ten small nodes, a rolling restart of the large ones fails it with `insufficient_nodes` after 145 s.
- **Cause.** `QueryDriver.hasLargerNode` sees only available nodes. `DriverSupervisor.chooseNode` prefers every untried small node to a large one on which
  a driver has failed.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k236_only_small_node_is_live.py`, expected to fail, shows the first case.
