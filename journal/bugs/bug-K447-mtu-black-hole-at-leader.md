# K447: queries stalled behind an MTU black hole at the leader

- **Found by** a developer (a model), who reproduced a lead.
- **How it showed.** With packets above 1,400 bytes dropped on the leader's links, a query of under a second had not ended after 70 to 90 s, in 3 of 3 runs.
  All nodes were `live`. Ingest succeeded. In the two runs that went on, later requests happened to cause an election.
- **Cause.** The driver's `list_tiles` response stalled its connection. That was replaced after 2.5 s, and heartbeats and pings, which are small, passed again.
- **Fix.** When a compute node's heartbeat is late or its ping fails, `ConnectivityMonitor` sends each sampled compute node an echo of 10 kB on the bulk connection.
  Two failures in a row, each beside a successful ping and without progress of a relayed read ([K475](bug-K475-congested-leaders-resign.md)), count as a blocked connection ([K222](bug-K222-stateful-firewall.md)). The leader resigns only if a follower's echoes pass.
- **Failed attempt.** Counting every failed echo caused an election under repeated short partitions, in `shortOrPartialOutboundBlocksCauseNoElection`.
- **Rejected.** Padded pings: they would stall the control connection of a node that works with small messages.
- **Limits.** Queries wait for two echo timeouts of 10 s. Links to storage nodes are not probed, and a black hole towards less than half of the compute nodes causes no election.
  See also [K474](bug-K474-relayed-reads-behind-mtu-black-hole.md) and [K496](bug-K496-reads-hide-mtu-black-hole.md).
- **Cost.** Up to 16 echoes and 16 more pings a second while a sampled compute node is late or fails pings, and their bulk connections.
- **Tests.** In `ConnectivityTest`: `leaderWhoseLargeMessagesAreDroppedResigns` and `mtuBlackHolesAtNodesOrOfShortDurationCauseNoElection`. The scenario `drop_large_packets_of_leader`.
- **Rerun.** The scenario's query succeeded after 30 to 32 s in 5 of 5 runs.

## Retest

An independent tester (a model): On 8b9869ab, the leader resigned, and a query succeeded in 17 and 26 s. The fix caused K475, and did not cover K474.
