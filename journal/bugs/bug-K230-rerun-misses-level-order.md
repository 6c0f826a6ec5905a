# K230: the rerun after an upgrade misses files with another order of levels

- **Found by** an independent tester (a model).
- **How it showed.** An earlier release stored `level = [500, 850]` for two days and `[850, 500]` for a third. After the upgrade, `kelvin ingest` gave each file
  its first acknowledgement, also with `--replace`, and `t_0` went on mixing both levels.
- **Cause.** Those tiles record no sources, and a repeated upload was acknowledged without recording or checking any. Only a new tile gave the dataset its levels.
- **Fix.** If a repeated upload of such a tile states a level or group that the dataset lacks for that name, the leader first commits `RecordSources`.
  That applies the rules of [K154](bug-K154-name-denotes-two-groups.md): the first file decides, a file in another order is a `conflict`, and `--replace` corrects it.
- **Rejected.** A new version of each earlier tile: correct files would lose their first acknowledgement, and be stored twice until their retention ends.
- **Cost.** A new command in the log and a new field in snapshots, for about one tile per dataset. If that tile is deleted and no other states its sources,
  the next upload decides again. In a rerun, a product that renamed a group or changed its levels now needs `--assume-same-groups`, as in a first ingest.
- **Tests.** `test_rerun_finds_legacy_tile_with_another_level_order`, `MixedTilesTest.legacyTileKeepsRecordedSourcesUntilItEnds`.

## Retest

An independent tester (a model): On efe81a3a, recorded sources survived replay, snapshots, a restore and elections. The retest led to [K235](bug-K235-repeated-upload-skips-sources.md).
