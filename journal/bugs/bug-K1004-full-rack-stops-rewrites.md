# K1004: deleted readings stay while one of two racks is full

- **Found by** a tester (a model). `dataset compact` failed with `insufficient_nodes`, and the full rack's reserve stayed unused.
- **Cause.** The free space for segments was computed over nodes, but their targets must span hosts and racks. The other rack made space look ample, so no rewrite used the reserve.
- **Fix.** `PlacementPolicy.computeFittingBytes` takes the least of the bounds over nodes, hosts and racks.
- **Test.** `CompactionTest.purgedTilesLeaveTheDisksWhileOneOfTwoRacksIsFull`.
