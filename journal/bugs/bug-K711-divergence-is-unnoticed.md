# K711: nothing compares the members' catalogs

- **Found by** reading, as a limit of K59, and by an independent tester (a model) with K710.
- **How it showed.** A follower with another state answered `/health` with 200, and halted the cluster when it was elected.
- **Cause.** Raft compares logs, and assumes that they determine the state.
- **Fix.** From level 6 the leader logs a digest. A member whose own differs discards its state, stops standing, and copies another member's. A halted
  leader resigns for a member that has the missing version. See [the decision](../catalog-determinism.md).
- **Limits.** If the leader fails before any healthy member has applied the entry with the digest, and the diverged member has the longest log, no
  leader was elected until it returned. [K1261](bug-K1261-diverged-member-blocks-election.md) has fixed that.
- **Cost.** One pass over the tiles when the level rises, and at most two empty log entries a second.
- **Tests.** `DivergenceTest`, `DivergedLogTest.differenceFromBeforeTheUpgradeShowsInTheDigest` and
  `CatalogBackupTest.leaderWhoseCatalogHasDivergedYieldsToOneThatHasEveryVersion`.
