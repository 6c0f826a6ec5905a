# K41: a stalled read, exits after a pause, and false deaths (partly open)

**Found by** the project's own measurements.

## A lost request to a tile's last replica (fixed)

- **How it showed.** The query stalled for 30 s.
- **Cause.** An overdue read was hedged only at another replica, so without one it waited for the call's timeout.
- **Fix.** A request to the last replica that is overdue for three probe timeouts is sent once more. One such copy per storage node is pending at a time.
- **Cost.** A very slow last replica serves some ranges twice.
- **Test.** `ReplicaReaderTest.resendsLostRequestsToTheLastReplica`.

## Paused storage nodes exited on resuming (no defect found)

Under queries and ingests, one to three storage nodes were paused ten times, for 1 to 130 s: 21 pauses in all. None exited.

In an earlier run of that script, the three paused nodes exited without a log record when the shell that had started the script ended. In the same
situation a paused `sleep` ended with SIGHUP, and a running one did not. So the cause was outside the nodes. The first record has no details, so this
is only its likely explanation. Start a test that pauses nodes from a shell that outlives it, or in its own session.

## False deaths on a starved host (open)

- **How it showed.** 243 nodes on a host at load 500 had 75 false deaths, and 2 of 12 queries failed ([scaling](scaling.md)).
- **Reproduced** once, with 45 compute nodes, 3 storage nodes and 3 coordinators. After their start, `taskset` confined them to two cores of a 32-core
  machine at load 140. Of 12 simultaneous `partitioned` queries, 9 succeeded, one still ran when the script stopped waiting, and 2 failed after about 260 s
  because a node had been unreachable for 30 s. The leaders logged 23 deaths, and the drivers 759 evictions.
- **Cause.** A node that gets no CPU for seconds looks like a paused one. The timeouts grow with the nodes on a host, not with its other load.
- **Fix.** None has been tried. Longer timeouts would delay the recovery from every real failure.
- **Test.** `StarvedHostTest`, which is expected to fail. In the simulation, each storage and compute node runs for 50 ms between pauses of up to 20 s. Only false
  deaths and explicit errors are expected; a wrong result or a lost tile fails the test.
