# K844: comparisons block other users' uploads (open)

- **Found by** an independent tester (a model).
- **How it shows.** While one user ingested 300 overlapping tracks, another's file of 24 readings took 174 s instead of 4.6 s.
- **Cause.** An upload holds its share of the relay's memory until its commit, also while it waits for the node's one comparer.
- **Proposed fix.** Release that memory once the replicas are written, and share the comparer between users.
- **Test.** `TileUploadTest.comparisonsLeaveRoomForOtherUploads` is expected to fail.
