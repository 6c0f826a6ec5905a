# K475: healthy leaders resigned in turn on saturated links

- **Found by** an independent tester (a model), on 8b9869ab: a regression from the fix of [K447](bug-K447-mtu-black-hole-at-leader.md).
- **How it showed.** With links of 10 Mbit/s, 64 readers of relayed chunks, and a compute node that paused for 1.3 s after each 10 s, leaders resigned 4 times in 180 s, and reads timed out.
- **Cause.** A late heartbeat started the echoes, which timed out behind the chunks. A follower's idle connections always won the comparison, and the load followed the leadership.
- **Fix.** The transport counts reads of bulk responses by method, including incomplete and late responses. While bytes of a chunk or preview arrive from any node,
  `ConnectivityMonitor` sends no padded echo, and resets the failures. The leader's probes for a firewall ([K222](bug-K222-stateful-firewall.md)) are empty again.
- **Failed attempt.** Counting `list_blobs` as progress too: the sweep calls it every 30 s, and a resignation behind an MTU black hole took 47 s instead of 24 s.
- **Cost.** [K496](bug-K496-reads-hide-mtu-black-hole.md).
- **Tests.** `ConnectivityTest.saturatedLinkWithLateHeartbeatsCausesNoElection`, `FrameDecoderTest.reportsTheProgressOfIncompleteAndCompleteFrames` and `NettyTransportTest.countsBulkReadsByMethod`.

## Rerun

All links of the coordinators have 10 Mbit/s. The machine was overloaded. Each number is one step; the first row's figures for 835affc9 are the tester's.

| Load | Resignations, fixed | Resignations, 835affc9 | Chunks read, fixed | Chunks read, 835affc9 |
|---|---|---|---|---|
| 64 readers, pauses, queue of 200 ms, 180 s | 0, 0, 0 | 0, 0 | 259, 398, 247 | 375, 228 |
| 64 readers, no pauses, queue of 900 ms, 180 s | 0, 0, 0 | 1, 0, 1, 1 | 51, 0, 1 | 210, 2, 11, 94 |
| 16, 4 and 64 other TCP flows through the first leader's link, queue of 900 ms, 120 s | 0, 0, 0 | 0, 0, 0 | | |

With the queue of 900 ms, leaders of both builds also change without a resignation, and most reads fail in most steps. That lead has not been investigated.

## Retest

An independent tester (a model): On c5b43c87, no leader resigned on links saturated at 2 to 10 Mbit/s.
