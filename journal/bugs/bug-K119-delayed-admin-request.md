# K119: a delayed administrative request undoes a later one

- **Found by** an independent tester (a model).
- **How it showed.** A paused follower forwarded abandoned requests when it resumed: it revoked a user or drained a node again. A removal
  that was retried across an election got 404, and a late `user add` replaced the printed token.
- **Cause.** Only queries and tile deletions used their idempotency key, and a request without a body was served after its client had left.
- **Fix.** `AdminRequests` commits each reply, rejections included, before it is sent, and repeats it for the same key. A removal first
  commits that it has found its target. A token is derived from a nonce, the cluster secret and the admin's token, so any coordinator
  can repeat it, and the catalog still holds none. The body of a closed connection can no longer be read, which drops an abandoned request
  also if the operator has repeated the command under a new key.
- **Limits.** A change of the members that removes the leader may not get its reply recorded. A request whose leader was deposed before
  the reply runs again, while its client still waits.
- **Cost.** One or two more commits per administrative change.
- **Tests.** `HttpApiTest.delayedAdministrativeRequestsUndoNothing` and `administrativeRequestsSucceedAcrossAnElectionAfterTheirCommit`;
  `HttpServerTest.emptyBodyOfAClosedConnectionCannotBeRead`.
- **Rerun.** `history/01` passes.

## Retest

An independent tester (a model): On 25a9bd1, the fix held for four paused coordinators.
