# K474: relayed reads stalled behind an MTU black hole at the leader

- **Found by** an independent tester (a model), on 8b9869ab. 835affc9 has it too.
- **How it showed.** With packets above 1,400 bytes dropped between the leader and the compute nodes, each read of a chunk got 504 after 115 s, and the leader did not resign.
- **Cause.** The echoes of [K447](bug-K447-mtu-black-hole-at-leader.md) started only after a late heartbeat or a failed ping. A chunk stalls only the bulk connection.
- **Fix.** They also start if relayed reads are pending at two checks, 1 s apart, and none has received bytes between them.
  Congestion is ruled out as in [K475](bug-K475-congested-leaders-resign.md).
- **Limit.** [K496](bug-K496-reads-hide-mtu-black-hole.md).
- **Cost.** Up to 16 echoes of 10 kB and 16 more pings a second while all relayed reads wait.
- **Tests.** In `ConnectivityTest`: `leaderWhoseRelayedReadsStallBehindAnMtuBlackHoleResigns` and `relayedReadsThatStallAtTheNodeCauseNoElection`.
- **Rerun.** In 3 of 3 steps of the tester's script the leader resigned once, reads resumed after 30 s, and none failed.

## Retest

An independent tester (a model): On c5b43c87, the leader resigned once, and reads resumed after 30 s without a failure.
