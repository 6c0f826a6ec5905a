# K167: a leader that was removed under load deadlocked

- **Found by** an independent tester (a model), on 61d18a1.
- **How it showed.** The old leader accepted connections, answered nothing and did not exit. Once in about 15 runs, `set-coordinators` failed after 121 s although it had committed.
- **Cause.** Ratis closes a removed leader while it holds the server's monitor, and waits for its client thread, which waits for that monitor. The event loop waited
  for that thread, because `submitClientRequestAsync` joins it.
- **Fix.** Batches are appended on a thread of our own, in place of Ratis's client thread, so the event loop never waits for an append. The client's retry timeout for
  this request starts at its first failure ([K171](bug-K171-backup-one-silent-coordinator.md)).
- **Cost.** None expected: an append has the same one change of thread.
- **Test.** `RatisLogTest.leaderThatIsRemovedUnderLoadStops`.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): On c430205, 9 replacements of a coordinator and 9 drains under load succeeded, and all 811 counts were right.
