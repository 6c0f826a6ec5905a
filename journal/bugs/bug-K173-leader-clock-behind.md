# K173: a leader whose clock was behind failed every ingest and download

- **Found by** an independent tester (a model), on 61d18a1.
- **How it showed.** With the leader over 15 minutes behind, each URL that it issued had expired for every compute node.
- **Cause and fix.** Those of [K123](bug-K123-compute-clock-ahead.md): tickets now expire by the clock that issued them.
- **Test.** `TileUploadTest.ticketExpiresByTheLeadersClock`.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 1,000 files under clock steps and two elections.
