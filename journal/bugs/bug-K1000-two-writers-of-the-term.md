# K1000: two threads write a coordinator's term, and it stops

- **Found by** a benchmark, in one of three runs. A coordinator's rename of `raft-meta.tmp` failed during an election, and it stopped with "the term 7 is not in raft-meta".
- **Cause.** RATIS-2761, which no release fixes. The election thread raises and stores the term under another monitor than the one that peers' requests hold.
  Both then write one temporary file. One rename fails, and the stored term or vote can be the older one.
- **Fix.** A candidate raises its term only after a pre-vote, whose replies pass through `SafetyGuard`. The guard delivers them under its lock, and refuses requests from a majority
  of pre-votes until the first request for a vote, which Ratis sends after the write.
- **Rejected.** Holding the election's monitor through reflection deadlocks, because a request waits for the election thread. Refusing after a single pre-vote would let two cut-off
  members of five ignore their leader.
- **Not covered.** While a single coordinator is being joined by others, Ratis lets it pass a pre-vote without replies.
- **Tests.** `RaftSafetyTest.candidateHandlesNoRequestWhileItStoresItsTerm` blocks the write on a named pipe; without the fix a second thread raises the term. `SafetyGuardTest` has the ends of the interval.
  One of its cases expected a request to pass after a granted pre-vote, and now has a denied one.
- **Cost.** A request that arrives during that write fails, and is repeated by its sender.
