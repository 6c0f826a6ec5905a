# K72: a deposed first leader never replicates, and reports healthy

- **Found by** an independent tester (a model).
- **How it showed.** A new cluster's first leader lost its term before its first entry reached a follower. Its log never grew again, and `/health` was
  200. `RestartTest` failed in 1 of 5 runs.
- **Cause.** Ratis counts a request without a previous entry as matching up to index 0, so a heartbeat committed the member's stale entry 0. Readiness
  was decided once, after the start.
- **Fix.** `SafetyGuard` caps the commit index of such a request. `/health` also needs `ReplicationMonitor`: a follower must have applied what a
  leader had committed at most 5 s ago. The first form of that check passed a follower that had just been reconnected, because Ratis repeats a request
  with its old commit index; the leader now sends the current one.
- **Cost.** A follower without a leader answers `/health` with 503 after 5 s.
- **Tests.** `RaftSafetyTest.heartbeatOfALeaderWithAnEmptyLogCommitsNoStaleEntry` and `appendFromIndexZeroCommitsNoEntryBeyondItsOwn`;
  `RatisLogTest.followerIsReadyOnlyWhileItReplicates`. All fail on d6359ce.
- **Rerun.** `review/06` passes.

## Retest

An independent tester (a model): On 4232225, a new cluster whose coordinators were killed three times during their first start became healthy. A deposed first leader was not targeted.
