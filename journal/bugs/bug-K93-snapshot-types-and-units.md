# K93: a later tile changes an old snapshot's data type and removes its units

- **Found by** two independent testers (models).
- **How it showed.** After a float64 tile in `kelvin` was ingested and deleted, `max` of a float32 variable in `K` was float64 without
  units, at the old snapshot and at the latest one.
- **Cause.** `DatasetSummary` had one merged `VariableStats` per variable and one cumulative reading count, for all versions.
- **Fix.** A tile stores the id of each variable's value class: units, type, sign, highest and lowest bit. `LiveValueClasses` counts the
  live tiles by class, and `VariableHistory` records their union at each version at which it changes. The type of counts has such a history too.
- **Rejected.** Versioning only the units and the float32 flag: the type of `max(a * 2 + 1)` depends on the ranges. Exact ranges per
  tile: 16 bytes per variable and tile.
- **Cost.** 1 or 2 bytes per variable and tile. A range is rounded out to a power of two, and a positive one starts at 0, so a few
  expressions that were float32 are float64, with the same values.
- **Tiles of earlier releases** had no class, and shared their merged statistics. `LegacyTileClassifier` now reads each one's index once, and commits
  `ClassifyTiles`. The classes apply from the next version on, so an existing snapshot keeps its types. On a cluster that d6359ce had written, a result
  that was float64 without units stayed so at its snapshot, and was float32 in `K` at the next one (`deletedLegacyTileLeavesTheTypesAndUnits`).
- **Relabelling.** A commit that ends a tile may give a variable that `--units` names other units. Queries of that variable are invalid at the versions
  whose tiles disagree (`test_dataset_is_relabelled_in_place`).
- **Tests.** `SnapshotStatsTest` compares every retained version of a random history with a catalog of only that version's tiles.
  `test_deleted_tile_leaves_the_types_and_units_of_results` runs on a real cluster.
- **Rerun.** `answers/04` and `history/09` exit 2, since their second tile is now a duplicate (K23). With `--keep-both` added to their
  ingests, both pass.

## Retest

An independent tester (a model): On 4d34641, an old snapshot kept float32 and its units after a replacement with float64 values in other units, and eight aggregates kept their accumulator sizes. Nothing was found.

An independent tester (a model): On 25a9bd1, the fix held for ingests and deletions, and 6 datasets upgraded from d6359ce.
