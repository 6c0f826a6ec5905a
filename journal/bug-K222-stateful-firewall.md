# K222: the leader keeps leading behind a firewall that blocks only new connections (open)

- **Found by** an independent tester (a model), in the retest of K200.
- **How it shows.** If the leader cannot open connections to the compute nodes while its established ones work, relayed Zarr reads and previews
  get 503 on every endpoint. The same block of a follower has no effect.
- **Cause.** `ConnectivityMonitor` pings over the open control connection, and a chunk needs another one.
- **Fix.** None has been tried.
- **Test.** `tests/known_bugs/scripts/k222_stateful_firewall.py`, which is expected to fail.
