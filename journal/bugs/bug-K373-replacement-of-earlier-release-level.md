# K373: a replacement without the level of d6359ce's tile skipped the duplicate check

- **Found by** an independent tester (a model), in the retest of [K350](bug-K350-replacement-without-level.md).
- **How it showed.** d6359ce stored the levels of 2 m and 10 m. After the upgrade, the first was replaced with the values of 10 m, without `height`, and these counted twice.
- **Cause.** Such a tile does not record which variables are coordinates, so only those that the file states were compared.
- **Fix.** No duplicates count as kept if the file lacks a variable of the replaced tile. That holds for every tile, since a level need not be marked as a coordinate.
- **Cost.** Beside kept duplicates, a replacement that drops or renames a variable needs `--keep-both`.
- **Limit**, from the code. The values of a variable that neither side marks as a coordinate are not compared.
- **Test.** `MixedTilesTest.replacementWithoutTheLevelOfALegacyTileIsAConflict`. The tester's script passes, and so does a rerun with `--replace` of d6359ce's
  tiles of two levels and a duplicate.

## Retest

An independent tester (a model): On cd603f6c, the script passed with tiles of d6359ce.
