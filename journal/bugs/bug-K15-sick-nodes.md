# K15: sick nodes (partly open)

- **Found by** an earlier independent check (a model).
- **How it showed.** A compute node with a slow link or cut off from storage, and a storage node whose fsync hung, kept getting work, which waited
  for up to 40 s.
- **Cause.** Placement considered only heartbeats.
- **Fix.** If there are several compute nodes, each pings storage nodes (`StorageProbe`) and times a padded echo (`BandwidthProbe`). Its heartbeat
  says whether none has answered, or four consecutive echoes were slow. While at most half of the compute nodes say so, those get a driver, a grant
  or a relay only if no other node can take it. `DiskMonitor` already reports a hung fsync after 2 to 4 s, and placement then prefers other nodes.
- **Failed attempt.** The echo first used the connection of the pings, every 5 s. With one compute node at 1 Mbit/s, 2 of 3 queries then failed.
  On the bulk connection and at growing intervals, 2 of 6 did; without echoes none of 9. A sole compute node therefore sends none.
- **Cost.** Per compute node, a ping every second and 64 KiB each way every 5 s. A repaired link is used again after up to 60 s. A node whose link
  is saturated by its own work can count as slow; that was not measured at scale. Storage nodes have the new method `echo`, and heartbeats,
  their responses and `Member` have new fields.
- **Tests.** `StorageProbeTest`, `BandwidthProbeTest`, and in `QueryLifecycleTest` `nodeThatReachesNoStorageNodeGetsNoDriverAndNoGrant`,
  `nodeWithASlowLinkGetsNoDriverAndNoGrant`, `nodesAreGrantedIfMostReachNoStorageNode` and `soleComputeNodeProbesNoStorageNode`.

## Measurements

Real processes: three storage nodes and three compute nodes, on a 32-core machine at a load of 100 to 200, so the times are rough.

| Fault | Before the fix | With it |
|---|---|---|
| A compute node is cut off from storage | Not measured again | An ingest and a query were not delayed, in two runs |
| A compute node has 1 Mbit/s | Ingests of 8 tiles took 23 to 89 s instead of 8, and gridded queries up to over 90 s, as long as the fault lasted | After its detection, 4 to 11 s and at most 2.1 s. Detection took 9 s on an idle node, and about 30 s on a busy one |
| A storage node's fsync hangs | Seven ingests of 8 tiles took 6 to 10 s, against 6 to 8 s without the fault | Not changed |

## Failed queries on a slow link (fixed)

- **How it showed.** With one compute node at 1 Mbit/s, queries failed with `data_unavailable`. That broke the rule that this error means
  "No replica of a needed tile is reachable or intact".
- **Cause.** `Peers` saw progress only in complete responses, and a full link also loses probes. It abandoned the reads of both replicas. Their
  responses still occupied the link, so each retry waited behind them: up to 22 MB were sent for a query of about 3 MB.
- **Fix.** The transport reports whether, in the last 3 s, bytes have arrived of a bulk response that has been incomplete for 250 ms. While that holds, a read of
  a tile's last replica outlasts stalls and lost probes and is not resent, and new reads have a timeout of 300 s. Reads with another replica fail over as before.
- **Cost.** While some response arrives slowly, a last replica counts as unreachable only after 30 s of silence, and one that answers only probes after up to 300 s.
  Reads that were sent before the first slow response keep the timeout of 30 s. Only three storage nodes were tried.
- **Tests.** `ReplicaReaderTest.readsOverASaturatedLinkThatLosesProbes`, `slowResponsesOfOtherNodesDoNotHideUnreachableReplicas`, and
  `FrameDecoderTest.reportsOnlyTheReadsOfASlowFrame`.

Real processes, `tbf` at 1 Mbit/s in both directions, and queries of about 3 MB:

| Queue of the link | Before | After |
|---|---|---|
| 100 ms | Failed after 62 s; succeeded in 88 s | Succeeded in 32, 37 and 32 s |
| 400 ms | Failed after 55 s; succeeded in 106 s | Two simultaneous queries of twice the size succeeded in 121 s |
| 2 s | Failed after 175 and 65 s | Succeeded in 92 and 30 s |

## Uploads waited for a hung disk (fixed)

The node knew within 4 s, but only told the leader, so running uploads waited for their timeout of 20 s. During its first attempt an upload now asks the node each second (`check_writes`).
The node refuses once its write probe has been overdue, and it has stored no blob, for 4 s. A slow disk that completes tiles therefore keeps its uploads, and later attempts do not ask, so the only
possible target is still used. A release without that method answers `unavailable`, which is ignored. `UndetectedFaultTest` has the case.
On real processes, with one of three disks frozen by `fsfreeze`, generating 8 tiles took 23.4 s before and 5.2 s after, in one run each.

## Work that a slow node already had stayed there (fixed)

- **How it showed.** Such queries took up to 93 s instead of about 1. A link of 10 Mbit/s was never detected, and made the p95 on 200 compute machines 3.6 times as long.
- **Cause.** The echo had an absolute limit of 2 Mbit/s, and its result moved no driver and evicted the node only once a query waited for nothing else.
- **Fix.** [The leader measures slow nodes](../slow-nodes-at-scale.md), and queries leave them.
- **Tests.** `SlowNodeMonitorTest`, `CapacityProbeTest`, `SlowNodesTest`, and `tests/operations/test_slow_link.py`. That asserts the verdict, the next query's nodes, the recovery, and that the
  first query ends before its bytes could have crossed the link. `tests/known_bugs/test_slow_link.py` keeps its limit of 5 s. The first query took 3.2 and 3.4 s for 0.5 in two runs,
  but a verdict can take 7 s, so that test is an expected failure that may pass.

## Open

- The queries in flight wait for the verdict.
- By the code, a second replica goes to a hung disk on another host rather than to the first one's host, until the node is `disk_fault` after 60 s.

These delays break no promise of the guarantees, which say that "a tolerated one costs only time" and "No time limit is promised".

## Retest

An independent tester (a model): On 8f3705ca, three queries of a sole compute node at 1 Mbit/s were exact, in 74 to 86 s. With four of six storage nodes paused, the explicit error took 87 s.
