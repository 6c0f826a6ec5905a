# K42: a restore reuses versions, and collection deletes later tiles

- **Found by** an independent check of d6359ce.
- **How it showed.** A `snapshot_version` from after the backup meant other tiles. `enable-collection` deleted acknowledged tiles without
  saying so, and revoked tokens were valid again.
- **Cause.** Versions continued from the backup's, and the catalog did not know where its own blob ids ended.
- **Fix.** The first leader after a restore skips 2^32 versions and a random number more; a skipped version is an error. `enable-collection`
  lists every storage node, and needs the number of unknown tiles that the backup cannot account for. The confirmation covers only those
  nodes. `restore` prints the users whose tokens are valid. A backup still cannot hold what happened after it.
- **Cost.** `enable-collection` can need `--delete-tiles`, and takes as long as an inventory. Versions after a restore have up to 14 digits,
  and those of two restores of one backup are disjoint but not ordered.
- **Tests.** `LineageTest.restoresReuseNoBlobIdOrVersionAfterAClockWasAhead`,
  `tilesFromAfterTheBackupAreDeletedOnlyOnceTheirNumberIsConfirmed` and `confirmationDoesNotCoverANodeThatWasDown`; the restore in
  `tests/operations/test_changes.py`.
- **Rerun.** `earlier/K42-` passes.

## Retest

An independent tester (a model): On 24ea953, a backup of 0.1.0 restored after an upgrade gave errors for later versions, and `enable-collection` demanded the right tile count. Versions above 2^32 are exact in Zarr, NetCDF and GeoTIFF, also from the 0.1.0 client.

A later tester (a model) showed that a confirmation covered all later blob ids too, so that an older copy of the catalog
deleted later tiles. It now ends at the ids that were reserved when it was given
(`LineageTest.copyOfAStoppedCatalogNeitherReusesNorCollectsLaterBlobIds`). The tester's script passes.
