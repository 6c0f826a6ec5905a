# K417: after a restore, `remove-node` advised waiting for an impossible repair

- **Found by** an independent tester (a model), on 835affc9.
- **How it showed.** A tile was deleted before a backup and purged after it, and one of its nodes was retired. After the restore, `remove-node` said "wait for repair" for good,
  and `enable-collection` needs that removal.
- **Cause.** The refusal did not tell deleted tiles from live ones, so an operator could not know that `--force` was safe.
- **Fix.** It states when all the tiles are deleted or replaced and have no live replica. The restore procedure names `--force`.
- **Rejected.** Removing the node without `--force`: the catalog cannot tell this from a stopped node with the last copy of a retained snapshot's tile.
- **Cost.** A refusal scans the tiles if none of them has a live replica.
- **Test.** `LineageTest.refusedRemovalStatesThatOnlyDeletedTilesNeedTheNode`.
- **Rerun.** The tester's script expects a removal without `--force`, so it still exits 1.

## Retest

An independent tester (a model): On 8b9869ab, the message changed only once the last of 2,500 tiles was deleted, and `--force` worked.
