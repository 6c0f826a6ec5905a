# K961: a pending deletion ends a tile that has just acknowledged an upload

**Found by** a second reader (a model), in the code of the [atomic deletion](../bulk-deletion.md), before any release had it.

**Symptom.** A large `delete-tiles` has committed, and is still being applied. A client ingests one of its files again. The tile is still live, so the upload gets the first
acknowledgement, or `--skip-unchanged` skips it. The deletion then ends the tile at its own, earlier version.

**Cause.** A pending tile counted as live for acknowledgements and fingerprints.

**Fix.** While a dataset has a pending deletion, the repetition of a live tile is `unavailable`, and the lookup of fingerprints returns no tile.

**Test.** `BulkDeletionTest.tileThatAPendingDeletionWillEndDoesNotAcknowledgeAnUpload`. `HttpApiTest.lookupOfFingerprintsOmitsATileThatAPendingDeletionWillEnd` covers the lookup. The case was not run on real processes.
