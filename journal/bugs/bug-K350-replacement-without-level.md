# K350: a replacement without the level coordinate skipped the duplicate check

- **Found by** an independent tester (a model), in the retest of [K274](bug-K274-replacement-of-another-level.md).
- **How it showed.** The tile of 2 m was replaced with the values of 10 m, without `height`, and acknowledged beside the tile of 10 m.
- **Cause.** K274's fix took a level that the file does not state, or another range of levels, for the replaced tile's.
- **Fix.** The coordinates must be equal, unless the replaced tile has none.
- **Cost.** Beside kept duplicates, a replacement that changes or drops a coordinate needs `--keep-both` again.
- **Test.** `MixedTilesTest.replacementWithTheLevelOfAnotherTileIsAConflict`.

## Retest

An independent tester (a model): On dd03b451, the script passed, also on tiles of c391550f. K372 and K373 remained.
