# K372: a replacement without `platform` skipped the duplicate check

- **Found by** an independent tester (a model), in the retest of [K350](bug-K350-replacement-without-level.md).
- **How it showed.** Of two granules with nearly equal positions and different platforms, the first was replaced with the second's readings, without `platform`. Both stayed live.
- **Cause.** An attribute that only one side states compares as equal, so the tiles beside the replaced one counted as kept duplicates. That included tiles at
  exactly the new positions, which had only been near the replaced tile.
- **Fix.** No duplicates count as kept if the file omits an attribute of the replaced tile. If it has other positions, the tiles at exactly those do not.
- **Cost.** Beside kept duplicates, such replacements need `--keep-both` again.
- **Tests.** In `MixedTilesTest`: `replacementWithoutThePlatformIsAConflict` and `replacementThatMovesToThePositionsOfAnotherTileIsAConflict`. The tester's script passes.

## Retest

An independent tester (a model): On cd603f6c, the script passed, and 12 kinds of replacement lost no tile and added no duplicate.
