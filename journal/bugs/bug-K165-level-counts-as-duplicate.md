# K165: another vertical level counts as a duplicate

- **Found by** an independent tester (a model), in the retest of K23, whose fix caused it.
- **How it showed.** `ua` at 10 m and at 100 m, in separate files, have the same positions, times and variable. The second was a `conflict`, and with
  `--replace` it superseded the first. Files that shared only a land mask conflicted too.
- **Cause.** Neither a tile nor the catalog recorded which variables are coordinates.
- **Fix.** An upload starts with `TileMetadata`: the file's further coordinates and auxiliary variables. It is outside the tile's bytes, so reruns keep
  their acknowledgements. The catalog stores a hash per coordinate, and `CoordinateComparator` runs in the state machine. For a stored tile without
  such a hash, the compute node takes the variable's range from its index. `--replace` supersedes only if every coordinate is known to be equal.
- **Rejected.** Accepting a level that is no variable of the tile: queries would average the levels, with no way to separate them. That is a conflict,
  which `--keep-both` settles.
- **Cost.** 8 bytes per coordinate and tile. `--replace` no longer supersedes an earlier release's tile if the file has a coordinate that is no variable:
  2 of the 14 real sample files that were tried. Two files that differ in nothing but their values cannot be told from a reprocessing.
- **Tests.** `MixedTilesTest`, `python/tests/test_tile_metadata.py`, `tests/upgrade/test_legacy_tiles.py`.
- **Rerun.** On a cluster that 61d18a1 had written, 100 m was added beside 10 m, and a revised 10 m file superseded only its own level.

## Retest

An independent tester (a model): On c430205, the fix held in one simple case.
