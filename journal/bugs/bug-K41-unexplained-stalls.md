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

The mechanism was later shown on a storage node, started with `kelvin node` in a process group of its own. When its parent ended while it was paused, it exited with status 129, which is SIGHUP, and logged
nothing. Without the pause it kept running. The kernel sends SIGHUP and SIGCONT to a group that is orphaned while a member is stopped. `kelvin cluster start` gives each node its own session, and is not affected.

## False deaths on a starved host (partly fixed)

- **How it showed.** 243 nodes on a host at load 500 had 75 false deaths, and 2 of 12 queries failed ([scaling](../scaling.md)).
- **Reproduced** once, with 45 compute nodes, 3 storage nodes and 3 coordinators. After their start, `taskset` confined them to two cores of a 32-core
  machine at load 140. Of 12 simultaneous `partitioned` queries, 9 succeeded, one still ran when the script stopped waiting, and 2 failed after about 260 s
  because a node had been unreachable for 30 s. The leaders logged 23 deaths, and the drivers 759 evictions.
- **Cause.** A node that gets no CPU for seconds looks like a paused one. The timeouts grow with the nodes on a host, not with its other load.
- **Fix.** The leader and the drivers already discounted their own pauses. The leader's extension for late nodes ended at 12 s, because it also counts the
  silence of failed nodes. A second one counts only heartbeats that have arrived: three times the median lateness of each node's last two, up to 60 s. On a healthy host it is near zero.
- **Failed attempt.** Eight times a slowly decaying peak passed seed 0, but failed `LivenessTest.starvedMachineKillsOnlyTheSilentNode`.
- **Cost.** While most nodes' heartbeats are over 4 s late, a real failure is detected after up to 62 s instead of 14.
- **Tests.** `LivenessTest.lateHeartbeatsExtendTheTimeoutOnlyWhileTheyLast`, and `StarvedHostTest`, in which each storage and compute node runs for 50 ms
  between pauses of up to 20 s, until the first of four queries ends. Over its seeds 0 to 19, false deaths fell from 632 to 76, and failed queries from 27 of 80 to none.
  The run with real processes was not repeated.
- **A wrong count.** `StarvedHostTest` also counted the nodes that the simulation's final downloads crash or pause on purpose, so the figures above are too high. It now counts until the queries have ended.
- **Second fix.** The longest pauses end last, so the median lags when starvation starts. While most nodes are late or silent, and two have sent a late heartbeat within about 14 s,
  the extension is three times the highest lateness. That evidence expires, so nodes that pause and then crash are still detected in 14 s ([K362](bug-K362-stale-starvation-extension.md)).
  Its test is `LivenessTest.unevenStarvationKillsNoNode`. The run with real processes was not repeated.

  | Lateness that is multiplied | False deaths in `StarvedHostTest` |
  |---|---|
  | The median | 38 in seeds 0 to 59 |
  | The second highest | 12 in seeds 0 to 59 |
  | The second highest, by 8 | Not counted: it fails `starvedMachineKillsOnlyTheSilentNode` |
  | The highest (chosen) | 7 in seeds 0 to 149 |

- **Third fix.** A death discarded the node's arrivals, so nodes that were always 20 s late died after every heartbeat. The gap that ends a false death now counts as its lateness, up to 60 s, until its next heartbeat.
  If most nodes crash within one heartbeat of such a return, their detection takes as long as that gap. `suddenStarvationKillsNoNode` requires that no node dies twice.
- **Open.** Until two nodes have sent a late heartbeat, starvation cannot be told from their failure. `LivenessTest.suddenStarvationKillsNoNode` is expected to fail. The drivers' eviction timeouts are unchanged.
- **Promises.** None is broken. The guarantees tolerate that "one coordinator, one storage node and any but one of the compute nodes may fail at the same time";
  here all nodes pause, and a query that fails does so with an explicit error (P4).

## Retest

An independent tester (a model): On 8f3705ca, one death was detected in 2.3 s, and five of eight in 14.1 s. The fix caused K362. A starved host was not tried.
