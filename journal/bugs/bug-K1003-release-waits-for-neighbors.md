# K1003: a rewrite's release waits for a repair that waits for its space

- **Found by** a tester (a model). A lost storage node's repair filled the other disks. Deleting half of the compacted tiles then freed nothing, and 8 segments stayed at one replica.
- **Cause.** A release verified every file of every member of the retired segment, including those with the members' other chunks. One of them lacked a replica, so the input stayed,
  no other rewrite started, and repair had no space.
- **Fix.** `RetainedReadings` leaves out a segment that is older than the swap. It shared a layout with the input, in which each chunk is in one file. That does not hold for a member that
  has left the input, or after any move in the dataset since the swap; all files count then.
- **A wrong first attempt** tested only for moves since the swap. A purge can retire a segment long after a live tile has left it, and `TileMoveTest.purgeKeepsASegmentThatALiveTileHasLeft` showed the loss.
- **Test.** `FileReleaseTest.rewriteIsReleasedWhileAnotherSegmentOfItsTilesLacksAReplica`. The simulation checks each released chunk.
