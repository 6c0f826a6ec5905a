# K236: small compute nodes still fail a query while the large ones restart

- **Found by** an independent tester (a model), in the retest of [K231](bug-K231-plan-exceeds-smallest-node.md).
- **How it shows.** Two nodes of 256 MiB run a plan of 12 MB, and one of 8 MiB joins. If both large nodes are down for 8 s, the query is `refused`.
  With ten small nodes, a rolling restart of the large ones fails it with `insufficient_nodes` after 145 s.
- **Cause.** `QueryDriver.hasLargerNode` sees only available nodes. `DriverSupervisor.chooseNode` prefers every untried small node to a large one on which
  a driver has failed.
- **Fix.** A node that is too small counts as absent. Its driver reports `needs_larger_node` if any registered node is larger. The leader then chooses only among
  larger nodes, at once, and waits for one as it does when no compute node is live. Two cases of the same kind, in admission, were shown by unit tests:
  a reservation that only unavailable nodes can hold now waits in the same way, and a forced strategy recovers on the nodes that can hold a slice.
- **Failed attempts.** None.
- **Cost.** If the large nodes stay dead, the error comes after 15 s, as `insufficient_nodes`. A new leader learns the sizes again, by one driver per size at most.
- **Unchanged.** A plan of which the leader has no shape must fit every available compute node.
- **Tests.** `MixedNodeSizesTest`, `DriverServiceTest.nodeThatCannotHoldAnEarlierPlanFailsTheQueryOnlyIfNoNodeIsLarger`.
- **Rerun.** The tester's script passes. Beside ten small nodes, the query succeeded after six alternating restarts of the large ones and an outage of both for 8 s.

## Retest

An independent tester (a model): On 11c081f0, no query failed in four outages of the large nodes, and 15 recoveries on mixed nodes were exact. K341 remained. The path through admission was not confirmed.
