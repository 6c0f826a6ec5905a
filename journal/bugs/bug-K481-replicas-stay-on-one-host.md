# K481: replicas that were placed on one host stayed there

- **Found by** a developer (a model), who reproduced a lead from reading the code, in virtual time.
- **How it shows.** Two hosts have two storage nodes each, and 400 tiles. 20 more are ingested while one host is down. 15 minutes after its return, all 20 have
  both replicas on the other host, and do not count as under-replicated. An outage of that host makes them unavailable, and its loss loses them.
  The tiles that were repaired in the outage do return to two hosts, because trimming prefers a replica that shares its host.
- **It needed no outage.** The penalty for a late heartbeat exceeded that for a shared host, so heartbeats that were 1.2 s late left 11 of 100 tiles on one host.
- **Cause.** `Placement` preferred distinct hosts only when it created a replica. `Repair` counted nodes, and `Rebalancer` moved tiles only to fill a node that was 10% below the mean.
- **Fix.** Such tiles are classified as misplaced, reported, copied to another host or rack, and then trimmed; and failure domains outrank lateness.
  The copies stop at 90% of a disk, since a host of one node beside a host of eight would otherwise be filled. See [failure domains](../failure-domains.md).
- **Cost.** If the only other host is paused, an upload waits until its write there fails, instead of avoiding that host at once.
- **Tests.** `HostOutageTest.tilesIngestedInTheOutageMoveToDistinctHosts`, `FailureDomainTest.lateHeartbeatsLeaveNoTileOnOneHost`, and the scenario `lose_hosts`.
