# K844: comparisons blocked other users' uploads

- **Found by** an independent tester (a model).
- **How it showed.** While one user ingested 300 overlapping tracks, another's file of 24 readings took 174 s instead of 4.6 s.
- **Cause.** An upload held its share of the relay's memory until its commit, also while it waited for the node's one comparer, and after its client had gone.
- **Fix.** The relay releases that memory and the spool at the leader's first reply. `UploadDecision` runs the rest, and ends within a second of the client's disconnection. [Figures and costs](../pending-uploads.md).
- **Tests.** `TileUploadTest.comparisonsLeaveRoomForOtherUploads` and `undecidedUploadStatesItsReasonAndEndsWithItsConnection`.
