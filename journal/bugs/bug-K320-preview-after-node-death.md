# K320: a preview failed just after a compute node had died

- **Found by** an independent tester (a model) as a lead; a developer (a model) reproduced it.
- **How it showed.** After SIGKILL of one of two compute nodes, the first `GET /v1/queries/ID/preview` got 503.
- **Cause.** The leader called one node, which it still counted as live.
- **Fix.** It tries up to three nodes while they are unavailable, as it does for an explanation. A call that times out is not repeated.
- **Test.** `HttpApiTest.previewComesFromAReachableComputeNode`.
- **Rerun.** 12 of 12 previews after two kills succeeded, against 10 before.

## Retest

An independent tester (a model): On 11c081f0, with four of five compute nodes killed, the first preview got 503 after its three attempts, and the next seven succeeded.
