# K372: a replacement without `platform` skipped the duplicate check

- **Found by** an independent tester (a model), in the retest of [K350](bug-K350-replacement-without-level.md).
- **How it showed.** Of two granules with nearly equal positions and different platforms, the first was replaced with the second's readings, without `platform`. Both stayed live.
- **Cause.** An attribute that only one side states compares as equal, so the tiles beside the replaced one counted as kept duplicates. That included tiles at
  exactly the new positions, which had only been near the replaced tile.
- **Fix.** No duplicates count as kept if the file omits an attribute of the replaced tile. If it has other positions, the tiles at exactly those do not.
- **Cost.** Beside kept duplicates, such replacements need `--keep-both` again.
- **Tests.** In `MixedTilesTest`: `replacementWithoutThePlatformIsAConflict` and `replacementThatMovesToThePositionsOfAnotherTileIsAConflict`. The tester's script passes.
- **Regression.** The fix also refused a move to the positions of another platform's tile, which failed `test_revised_granule_is_a_conflict_unlike_its_neighbours`.
  That is accepted again, and the unit test moves to a tile without a platform. This change came after the retest.

## Retest

An independent tester (a model): On cd603f6c, the script passed, and 12 kinds of replacement lost no tile and added no duplicate.

An independent tester (a model): On 835affc9, 11 sequences of ingests behaved as documented, and lost no tile. A small move towards any nearby tile is accepted, although a new tile there would conflict.
