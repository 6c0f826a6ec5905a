# K123: a compute node whose clock was ahead failed ingests

- **Found by** an independent tester (a model); case `clock-and-log/12`.
- **How it showed.** With one compute node 20 minutes ahead, every ingest failed with `the ticket has expired`.
- **Cause.** The node compared the leader's expiry time with its own clock, and the client took that answer as final.
- **Fix.** The leader's confirmation of a ticket ([K46](bug-K46-access-after-revocation.md)) carries its time, which decides. After a 401 from a compute
  node the client fetches new URLs, which covers a new leader with another clock.
- **Cost.** None beyond that of K46.
- **Tests.** `TileUploadTest.ticketExpiresByTheLeadersClock`, `KelvinClientTest.uploadIsRetriedAfterItsUrlIsRefused`.
- **Rerun.** The case passes.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for 1,000 files under clock steps and two elections.
