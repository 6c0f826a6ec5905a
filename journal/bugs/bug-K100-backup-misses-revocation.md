# K100: a follower's backup lacks an earlier revocation

- **Found by** an independent tester (a model).
- **How it showed.** After a restore, a token that was revoked before the backup was valid.
- **Cause.** The follower waited for the leader's version, which only tiles raise.
- **Fix.** It waits for the leader's generation and its count of all commands.
- **Cost.** A backup from a follower can wait for the next Raft heartbeat.
- **Tests.** `HttpApiTest.backupFromALaggingFollowerHasAnEarlierRevocation`.
- **Rerun.** `history/06` and `operator/13` pass.

## Retest

An independent tester (a model): The original case passes on 4232225, and six backups under load held every user that was acknowledged before them.
