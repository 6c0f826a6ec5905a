# K164: a member with a term above the leader's never rejoins

- **Found by** an independent tester (a model), with a flipped bit in `raft-meta`.
- **How it showed.** The follower stayed at 503 without a log line, for as long as the leader led; on d6359ce too.
- **Cause.** The restart gate refused the leader's requests before Ratis could reply with the higher term.
- **Fix.** The member answers entries and snapshots of a lower term with its own term, so the leader steps down.
- **Cost.** One election.
- **Tests.** `RatisLogTest.memberWhoseTermIsAboveTheLeadersCatchesUp`, with and without a snapshot.
- **Rerun.** `04-higher-term-never-rejoins.py` passes.

## Retest

An independent tester (a model): On 61d18a1, the fix held.
