# K1229: a lost and deleted tile stopped compaction until its purge

- **Found by** a developer (a model), who looked for the mistake of [K1221](bug-K1221-lost-segment-of-deleted-tiles.md) elsewhere; reproduced in virtual time.
- **How it showed.** A new segment and one of its inputs were lost. `dataset compact` failed with `data_unavailable` and advised deleting the tile. After that deletion it failed in the same way, until the purge, which takes 7 days by default.
- **Cause.** The release of a swap needed redundant successors for every retained tile of its inputs, even for a deleted one of which no input had a replica. The other inputs thus kept the space of compaction.
- **Fix.** An input without a recorded replica needs no successor for its ended tiles, and the release sends no deletion for it. The rule of deletions is unchanged: a copy that returns is
  identified first, and stays while its tile lacks redundant files. A live tile still holds the swap, since its input can be salvaged.
- **Cost.** While tiles are lost, one more lookup for each input of a release.
- **Tests.** `CompactionTest.continuesOnceTheTileOfAnUnrecoverableSegmentIsDeleted` fails without the fix. `keepsALostInputThatReturnsDuringItsRelease` checks the returning copy.
