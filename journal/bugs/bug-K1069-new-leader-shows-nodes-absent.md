# K1069: a new leader showed live nodes as absent

- **Found by** a tester (a model).
- **How it showed.** In 3 of 6 elections, `GET /v1/cluster` had up to all six nodes as `starting` for 0.1 to 0.3 s, and their tiles as unavailable.
- **Cause.** The leader answered before the nodes' first heartbeats had reached it.
- **Fix.** The request waits for those heartbeats, for up to 1 s. In 6 elections, no live node was shown as absent.
- **Cost.** If a node has died with the leader, the status takes 1 s until that node counts as dead. A node that needs longer is still shown as `starting`, and the metrics do not wait.
- **Tests.** `HttpApiTest.statusOfANewLeaderAwaitsTheFirstHeartbeats`.
