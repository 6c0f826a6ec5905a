# K15: sick nodes (open)

- **Found by** an earlier independent check (a model).
- **How it shows.** A compute node with a slow link or cut off from storage, and a storage node whose fsync hangs, keep getting work, which waits for up to 40 s.
- **Cause.** Placement considers only heartbeats.
- **Fix of the cut-off node.** Each compute node pings storage nodes (`StorageProbe`), and its heartbeat says whether none has answered. While at
  most half of the compute nodes say so, those get a driver, a grant or a relay only if no other node can take it.
- **Cost.** A ping per compute node and second. Heartbeats, their responses and `Member` have a new field each.
- **Tests.** `StorageProbeTest`, `QueryLifecycleTest.nodeThatReachesNoStorageNodeGetsNoDriverAndNoGrant` and `nodesAreGrantedIfMostReachNoStorageNode`.
  The script that showed the cut-off node on real processes passed once, and was replaced by them.
- **Open.** The slow link and the hung fsync.
