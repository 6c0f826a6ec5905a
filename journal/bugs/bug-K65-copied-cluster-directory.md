# K65: commands on a copied directory change the original

- **Found by** an independent tester (a model).
- **How it showed.** `delete-tile --cluster COPY` deleted a tile of the original. A node of the copy superseded the original's, which then
  neither rejoined nor exited.
- **Cause.** A copy has the same ports, token and secret. A node repeated a fenced heartbeat for ever.
- **Fix.** The command line and the Python client refuse a directory whose endpoints are served while none of its coordinators holds its
  lock. The launcher replaces the secret when the path has changed. A fenced node exits with status 1. New ports and a new token were
  rejected, since they would break the clients of a directory that was only moved.
- **Cost.** One more loopback connection per command. The check is made when a client is created, so a client that stays open follows
  whichever of the two runs later.
- **Tests.** `LocalClusterTest.commandsOnCopiedDirectoryDoNotReachTheOriginal`, `ClusterDirectoryTest`,
  `LeaderClientTest.supersededNodeStops`, `test_directory_copies.py`.
- **Rerun.** `operator/06` passes.

## Retest

An independent tester (a model): On 24ea953, `cluster stop` on a copy of a running local cluster's directory stopped nothing. The exit of a fenced node was only read.
