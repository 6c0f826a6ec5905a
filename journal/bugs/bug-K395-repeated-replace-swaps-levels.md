# K395: repeating `--replace` of an unchanged file swapped two levels

- **Found by** an independent tester (a model), on f7ba2a0f. c391550f does the same.
- **How it showed.** A dataset's only tile has `level = [500, 850]`. After a correction to `[850, 500]` and `--replace`, `t_0` was still 500 hPa. The same command
  again added a version in which it was 850 hPa. A replacement with other values, other levels or another tile id changed the meaning of `t_0` too.
- **Cause.** The first upload has the file's own names, and `checkSources` ignored the tile that it ends.
- **Fix.** Before it submits a replacement, the leader checks its sources against all live tiles (`Catalog.checkNewCommit`). The client then takes the dataset's names,
  as it does beside a second tile. The rule is outside the state machine, so logs replay as before.
- **Rejected.** Reading the dataset's names before every upload: the client would rename some files that were acknowledged under their own names.
- **Cost.** A dataset's only tile must be deleted before a file with other levels, or a GeoTIFF with another item `units`, takes its names. The conflict names `kelvin dataset delete-tile`.
- **Tests.** `test_replacement_of_only_tile_keeps_level_names`, which replaces the tester's script, and `test_corrected_level_coordinate_is_other_content`.

## Retest

An independent tester (a model): On 8b9869ab, the fix held in three variants.
