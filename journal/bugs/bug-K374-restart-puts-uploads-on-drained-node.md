# K374: a storage node's restart put uploads on a drained node at once

- **Found by** an independent tester (a model), in the retest of [K275](bug-K275-drained-storage-node-unused.md), whose fix caused it.
- **How it showed.** Of three storage nodes, one was drained and another restarted during an ingest. In two runs, 102 and 167 of 600 acknowledgements named the drained node.
- **Cause.** Writes fail before the leader detects a crash. A placement that excluded the failed node saw none that may be restarting, and took the fallback.
- **Fix.** It takes the fallback only 15 s after the first failed write to that process. An upload that the node stores resets this time.
- **Cost.** Uploads wait for those 15 s if a node fails writes while its heartbeats report no fault.
- **Test.** `DrainFaultsTest.uploadFallsBackOnADrainedNodeAfterAFailedWrite` expected the fallback at once. It now expects `unavailable` for 15 s, and then the
  same targets. The tester's script passes.

## Retest

An independent tester (a model): On cd603f6c, none of 600 acknowledgements named the drained node, and 4,920 tiles survived drains, restarts and erased disks. The changed test is as strict, apart from the immediate fallback.
