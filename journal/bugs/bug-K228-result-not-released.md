# K228: a restart just after a download left the result on the cluster

- **Found by** the scenario `restart_whole_cluster`, which failed once, on 1bbe9eb6, with a violation of `release`.
- **How it showed.** One result's files, and the tiles of its snapshot, remained after the last query.
- **Cause.** `kelvin query` retried its release for only 3 s, like the cancellation after Ctrl-C. In the history, a query succeeded 0.1 s before all
  nodes were killed, and its command ended 3.4 s after the kill, while they were down. The command's warning was not recorded, so this is inferred from the times.
- **Fix.** After a success, the release has the whole retry timeout. The scenario is unchanged.
- **Not changed.** Python releases in a background thread, which would delay the interpreter's exit, and a failed command should report its
  error at once. Both still give up soon, and the result then expires.
- **Cost.** A command whose cluster is lost at that moment ends up to `--retry-timeout` later. Its output is already complete.
- **Test.** `KelvinClientTest.releaseOutlastsTheTimeoutOfACancellation`.

## Retest

An independent tester (a model): On 70b88443, the fix held when the whole cluster was killed, stopped or paused before the release. SIGTERM during the outage leaves the result to expire.
