# K336: `--replace` kept the old attributes of a file with equal readings

- **Found by** a developer (a model), from a lead.
- **How it showed.** A file whose `platform` had been corrected was acknowledged with its old version. A later revision with slightly shifted positions then
  counted as another satellite's granule, and a query counted 200 readings instead of 100.
- **Cause.** The content hash covers the tile and the options, but not the attributes and coordinates that only the upload's metadata has.
- **Fix.** With `--replace`, an upload that changes or omits one that the live tile states adds a version. The hash is unchanged, so that repeating
  an earlier release's ingest stays a no-op. Log entries of earlier releases apply as before.
- **Failed attempt.** A change of the catalog alone passed its unit test, but the leader took the upload for a restoration of the old blob.
- **Cost.** The tile is stored again. An attribute that the live tile lacks is still not added: delete the tile first.
- **Test.** `MixedTilesTest.replacementWithEqualContentCorrectsAnAttribute`, `IngestTest.replacementAddsAVersionOnlyIfAnAttributeDiffers`.
- **Rerun.** On a cluster, the revision is a conflict and the count is 100.
- **Regression.** At first, correcting the level coordinate of a dataset's only tile gave `t_0` to another level, which failed
  `test_corrected_level_coordinate_is_other_content`. Such a replacement is now checked against the replaced tile's sources too.

## Retest

An independent tester (a model): On dd03b451, a changed attribute added one version and a repetition none, also under faults. Logs of c391550f and d6359ce replayed to the same tiles.

An independent tester (a model): On f7ba2a0f, reordered levels kept their names in the first replacement. Its repetition is K395.
