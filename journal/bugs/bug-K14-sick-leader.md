# K14: a leader that cannot work keeps leading

- **Found by** an earlier independent check (a model).
- **How it showed.** A leader that was cut off from all compute or all storage nodes, or whose fsync hung, kept leading, and requests failed.
  A slow DNS lookup blocked its network thread.
- **Cause.** Raft needs only the leader's links to its followers, and Netty resolves names on the thread that connects.
- **Fix.** Each verdict compares the leader with a follower, so that nodes or disks that are slow for all cause no election.

  | Fault | Evidence | Class |
  |---|---|---|
  | Its links | Half of a role is silent; a follower's pings reach twice as many of a sample, and not half as many of the other role | `ConnectivityMonitor` |
  | Its disk | A majority has fsynced an entry for 2 s, while its own flush index stood still | `FlushMonitor` |

  It then ends its term at once, and drops its own Raft calls for 6 s. That needs no new safety argument, unlike Ratis's leadership
  transfer, which skips the pre-vote. Names are resolved on other threads.
- **Limits.** Links that fail in only one direction were not detected until [K200](bug-K200-one-way-block.md).
- **Cost.** While half of a role is down, up to 32 pings a second from each follower, and as many from the leader for each.
- **Tests.** `ConnectivityTest`, `ResignationTest`, `BackgroundResolversTest`, and the scenario `separate_leader_from_nodes`.
- **Rerun.** `history/known-bugs.py K14` passes.

## Retest

An independent tester (a model): On 8d12971 a leader that was cut off from all compute nodes for 20 s failed 30 queries with `insufficient_nodes`, so the bug is still present.
