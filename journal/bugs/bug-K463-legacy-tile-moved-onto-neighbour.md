# K463: replacing a tile of d6359ce with its neighbour's readings counted them twice

- **Found by** an independent tester (a model), on 8b9869ab. 835affc9 has it too.
- **How it showed.** Two tracks 0.001° apart have equal boxes at 1/64°. One was replaced by a file with the other's positions, without `--keep-both`.
- **Cause.** A replaced tile without a position hash counted as unmoved, so the tiles with its extent counted as kept.
- **Fix.** The compute node hashes these tiles, and the leader rejects a replacement that has the hash of another one, but not that of the replaced one
  (`DuplicateRules.checkKeptUnhashedTiles`). The state machine's decisions are unchanged.
- **Rejected.** The same rule beside a tile that has a hash. Ensemble members whose positions are corrected one after another would conflict with the first corrected one.
  So a move onto a tile of a later release with the same extent is still accepted.
- **Cost.** Replacing such a tile with other content reads its coordinates if other unhashed tiles have its extent and a common variable,
  and theirs too if its positions change. If one of them is lost, the replacement needs `--keep-both`.
- **Tests.** `test_near_legacy_tiles_can_be_replaced_together_but_not_by_each_other`; `test_legacy_tile_cannot_move_onto_replaced_neighbour` is expected to fail.

## Retest

An independent tester (a model): On c5b43c87, the script passed. The fix caused K507 and K508.

## Resolution

A replacement may share readings only with its group: the tiles that shared readings with the replaced one, now or at an earlier replacement
([design](../duplicate-readings.md)). So ensemble members can be corrected one after another, and `test_legacy_tile_cannot_move_onto_replaced_neighbour` passes.
