# K222: the leader keeps leading behind a firewall that blocks only new connections

- **Found by** an independent tester (a model), in the retest of K200.
- **How it showed.** If the leader could not open connections to the compute nodes while its established ones worked, relayed Zarr reads and previews
  got 503 on every endpoint. The same block of a follower had no effect.
- **Cause.** `ConnectivityMonitor` pings over the open control connection, and a chunk needs the bulk connection.
- **Fix.** After a relayed read or a preview fails as `unavailable`, the leader sends an empty echo over the bulk connection of each sampled compute node.
  Two failed connections in a row count as silence; a timeout, as on a busy connection, does not. In the comparison with a follower, such a node
  must also answer on the bulk connection, so a block of all coordinators causes no election.
- **Rejected.** Echoes at all times: they would keep up to 16 more connections open for a rare fault.
- **Limits.** Reads get 503 until the leader has resigned, which takes three connect timeouts of 5 s if packets are dropped. As in K200, a block of less
  than half of the compute nodes causes no election. Bulk connections to storage nodes are not probed.
- **Cost.** Up to 16 echoes a second while relayed reads fail or connections stay blocked. `ping_nodes` has a new field.
- **Tests.** In `ConnectivityTest`: `leaderThatCannotOpenBulkConnectionsResigns`, `bulkConnectionsThatNoCoordinatorCanOpenCauseNoElection` and
  `busyBulkConnectionsCauseNoElection`. On real processes, `tests/known_bugs/scripts/k222_stateful_firewall.py` passed with the fix, and was then removed.

## Retest

An independent tester (a model): On efe81a3a, reads recovered in 17 s with dropped packets, and in 3 s with resets. Lead: with one of three compute nodes blocked, 7 of 20 previews got 503.
