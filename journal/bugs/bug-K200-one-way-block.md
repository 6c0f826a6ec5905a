# K200: the leader keeps leading behind a one-way block

- **Found by** an independent tester (a model).
- **How it showed.** A firewall closed the transport port in one direction between the leader and the compute or storage nodes. The leader
  stayed, and queries or ingests failed with `insufficient_nodes` or `unavailable`.
- **Cause.** `ConnectivityMonitor` (K14) counted a node as reached if its heartbeats arrived or if it answered a ping. Each shows one direction.
- **Fix.** The verdict still compares the leader with a follower, so a block that affects all coordinators causes no election.

  | Blocked calls | Evidence |
  |---|---|
  | Nodes to leader | In a comparison, a node pings the coordinator before it answers (`ping_back`) |
  | Leader to nodes | The leader pings up to 16 nodes of each role every second. Three failures in a row count as silence |

  The follower now pings before and after the leader. Before, a node that paused between the two could cause an election, as one did in a run of K194.
- **Limits.** A block of less than half of a role causes no election. The nodes must reach the coordinators at the addresses of the Raft
  configuration; otherwise no follower counts as better connected.
- **Cost.** Up to 32 pings a second from the leader, at all times. A comparison takes up to three times as many calls.
- **Tests.** `ConnectivityTest`. Its fake log now ignores a second resignation of one leader, as `RatisLog` does.
- **Rerun.** Behind each of the four blocks the leader changed, the query was exact and the ingest succeeded. Blocks of a follower caused no election.

## Retest

An independent tester (a model): On 7a40b524, stateless blocks moved the leader, and 24 node faults caused no election. A stateful block is [K222](bug-K222-stateful-firewall.md).
