# K481: replicas that were placed on one host stay there (open)

- **Found by** a developer (a model), who reproduced a lead from reading the code, in virtual time.
- **How it shows.** Two hosts have two storage nodes each, and 400 tiles. 20 more are ingested while one host is down. 15 minutes after its return, all 20 have
  both replicas on the other host, and do not count as under-replicated. An outage of that host makes them unavailable, and its loss loses them.
  The tiles that were repaired in the outage do return to two hosts, because trimming prefers a replica that shares its host.
- **Scope.** The tolerated faults are those of nodes, and the documented installation has one storage node per host.
- **Cause.** `Placement` prefers distinct hosts only when it creates a replica. `Repair` counts nodes, and `Rebalancer` moves tiles only to fill a node that is 10% below the mean.
- **Fix.** None was attempted. It needs a second kind of pass that copies to nodes that are not underfull, with a limit of its own: beside a host of eight nodes,
  a host of one would otherwise receive every tile until its disk is full.
- **Workaround.** After the outage, drain each storage node of the surviving host in turn, and undo its drain.
- **Test.** `HostOutageTest.tilesIngestedInTheOutageMoveToDistinctHosts`, which is expected to fail. `drainMovesTilesToDistinctHosts` checks the workaround.
