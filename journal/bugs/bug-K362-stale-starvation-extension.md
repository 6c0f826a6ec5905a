# K362: one late heartbeat before a crash delayed the detection

- **Found by** an independent tester (a model). It is a regression of the fix of K41.
- **How it showed.** Three of five nodes paused for 12 s, ran for 0.4 s and were killed. They were `dead` after 37 s instead of 14.
- **Cause.** A silent node kept its last two heartbeat gaps, which held the median lateness.
- **Fix.** A node leaves that median once its silence exceeds both of these gaps, and 12 s, by 1.5 s.
- **Cost.** On a starved host, a node in its longest pause no longer adds to the extension. [K41](bug-K41-unexplained-stalls.md) has the recount of its false deaths.
- **Test.** `LivenessTest.lateHeartbeatBeforeACrashDoesNotExtendTheTimeout`. The rerun took 14.2 s.

## Retest

An independent tester (a model): On cd603f6c, the script detected the death after 14.0 s.
