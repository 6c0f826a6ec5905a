# K154: One name denoted different groups in different tiles

- **Found by** an independent tester (a model).
- **How it showed.** `sst` held the day's values of one tile and the night's of another.
- **Cause.** Names are resolved within a file, and neither tile nor catalog recorded a path.
- **Fix.** An upload states each variable's source, and `LiveSources` rejects a commit that gives a source a second name, or a name a second group.
  The command takes the dataset's names, and after a conflict with a concurrent upload reads them and the file again. A source is relative to the
  coordinates' group, so the beams of a lidar stay one variable.
- **Failed attempts.** Prefixing all clashing names renames correct tiles. A check in the client alone missed files that each have one group, and
  let one day-only granule block its series.
- **Cost.** One request per command whose files have groups, and one per conflict. The group that commits first keeps the plain name.
  `--assume-same-groups` stays: a renamed group looks like another one, and a lone `sst` of an earlier release can be of either group, so a file with
  both is still a conflict there. Python has the option too.
- **Tests.** `GroupedNamesTest`, `MixedTilesTest.sourceKeepsItsNameWhileATileHasIt`, `test_name_denotes_one_group_in_all_tiles`.
- **Rerun.** Beside a tile of 61d18a1 with both groups, a night-only file became `night_sst` and a day-only one `sst`.

## Retest

An independent tester (a model): On 4d34641 and 41ba3c1, one stored granule with only `/day/sst` makes every later granule with both groups a conflict. d6359ce stored that series correctly.

An independent tester (a model): On 25a9bd1, the fix held for 4 trials of 18 files with 3 concurrent commands.
