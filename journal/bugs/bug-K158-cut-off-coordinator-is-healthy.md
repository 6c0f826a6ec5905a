# K158: a coordinator that is cut off stays healthy

- **Found by** an independent tester (a model).
- **How it showed.** After 30 s behind a firewall rule, a follower's `/health` was 200 and `kelvin_coordinator_ready` 1.
- **Cause.** Readiness was decided once, after the start.
- **Fix.** That of [K72](bug-K72-deposed-first-leader.md): a follower is ready only while it lags a leader by at most 5 s.
- **Cost.** Without a leader, every coordinator's `/health` is 503.
- **Test.** `RatisLogTest.followerIsReadyOnlyWhileItReplicates`, which fails on d6359ce.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): The original case passes on 4232225, and no healthy member stayed at 503 in the restart runs.
