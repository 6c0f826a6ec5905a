# K341: a live small compute node turned a waiting download into an error

- **Found by** an independent tester (a model), in the retest of [K236](bug-K236-only-small-node-is-live.md).
- **How it showed.** A result's packs were lost while the only node that could hold its plan was down for 30 s. After 17 s the download got
  `data_unavailable`. With no live compute node at all, it waited and succeeded.
- **Cause.** The recomputation was `refused`, which is final for its readers.
- **Fix.** It fails as `insufficient_nodes`, which readers retry, while a larger node than every available one is a member.
- **Cost.** Readers wait for a dead large node until it is removed, or their timeout ends.
- **Test.** `MixedNodeSizesTest.readerWaitsForTheLargeNodeToRecomputeItsSlice`.

## Retest

An independent tester (a model): On dd03b451, the download waited for the large node and succeeded. By the code, it may wait indefinitely while that node is live but draining ([K444](bug-K444-download-waits-without-reason.md)).
