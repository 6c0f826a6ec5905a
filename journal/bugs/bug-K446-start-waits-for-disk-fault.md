# K446: `cluster start` failed while a running node had a disk fault

- **Found by** a developer (a model), who reproduced a lead.
- **How it showed.** With one storage node in `disk_fault` and the compute node stopped, `kelvin cluster start` waited for 180 s, failed, and stopped the healthy node that it had started.
- **Cause.** The launcher did not count that state as serving, although such a node has passed its inventory and its tiles are read. `start-node` also reported `live` for any ready node.
- **Fix.** It counts as ready, like `certificate_fault`. Both commands print the node's real state.
- **Cost.** Exit status 0 does not imply that every disk is healthy; it never did for a node in its first 6 s.
- **Test.** `LocalClusterTest.startReportsDiskFaultOfRunningNode`.

## Retest

An independent tester (a model): On 8b9869ab, `cluster start` returned in 0.6 s and printed the state.
