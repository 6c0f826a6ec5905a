# K1261: a coordinator whose catalog differed could prevent every election

- **Found by** a test of [K711](bug-K711-divergence-is-unnoticed.md).
- **How it showed.** The leader failed after only the diverged member had received the entry with the digest. No leader was elected in 60 s.
- **Cause.** That member made none of Raft's calls until it had another's state at that entry. The third member lacked the entry, so it could neither send that state nor get the vote.
- **Fix.** After 5 s without a leader, the diverged member makes its calls for 5 s, and so on alternately. It wins the election and replicates its log. Its state machine is blocked, so it
  never becomes the catalog's leader in that time. It then copies the third member's state, or falls silent, and the third is elected with an equal log.
- **Rejected.** Voting for the shorter log would lose committed entries. Leading until the copy has ended would block the cluster for as long as a large catalog's transfer takes.
- **Cost.** That failover takes 5 to 10 s, and an election, instead of one second.
- **Test.** `DivergenceTest.leaderIsElectedIfOnlyTheMemberThatDiffersHasTheLatestEntries`, with and without transfers of the state.
