# K235: repeated uploads still bypassed the check of levels

- **Found by** an independent tester (a model), in the retest of [K230](bug-K230-rerun-misses-level-order.md).
- **How it showed.** `t_0` mixed two levels after a rerun over tiles of 61d18a1, and after the first rerun tile was replaced or deleted.
  `--replace` with a file in which only the level coordinate was corrected got the old acknowledgement.
- **Cause.** Sources were recorded for only one tile, and only if it had no position hash. The content hash does not cover sources, and a tile that had some
  was acknowledged without comparing them.
- **Fix.** Every repeated upload with a group or label is checked against the live sources, and every tile without sources gets them. After a conflict the client
  renames the variables, which changes the content.
- **Cost.** One log entry per such tile in the first rerun, and one table entry in the catalog: with one for each of 2 million tiles of `CatalogBenchmark`,
  the heap grew from 530 to 593 bytes per tile, and a snapshot by 3. A file that was stored with `--assume-same-groups` may need it in a rerun too.
- **Tests.** `MixedTilesTest.everyRepeatedUploadRecordsItsSources`, `test_corrected_level_coordinate_is_other_content`. The step of
  `legacyTileKeepsRecordedSourcesUntilItEnds` that relied on a second tile's sources being dropped moved to the former, with the opposite expectation.
- **Rerun.** The tester's three scripts pass, with 61d18a1 as the earlier release.

## Retest

An independent tester (a model): On 8c01bc3c, the fix held after upgrades from both releases, through concurrent replacements, a leader's kill, replay and a restore.
Two paths still skipped the check, and are fixed without a further retest: a file that gained a level coordinate (`repeatedUploadAddsLabelsToUnlabelledSources`),
and an upload that restores a tile without replicas (`restoringUploadMustAgreeWithTheSources`). A catalog written by efe81a3a, which was never released,
does not open correctly. Concurrent identical uploads skipped the check too: [K315](bug-K315-concurrent-upload-skips-sources.md).

An independent tester (a model): On bf38bb59, a corrected level was a conflict. Tiles of 61d18a1 were not tried.
