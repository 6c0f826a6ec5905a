# K716: a query could see a part of `delete-tiles`

- **Found by** reading the documented limits.
- **How it showed.** A deletion of 1,027 tiles took two versions, and the first had 3 of them.
- **Cause.** The client sends one request for each 1,024 tiles, and each was a commit.
- **Fix.** From feature level 7, the first step that has a match commits the tiles of all steps [at one version](../bulk-deletion.md#one-version-for-all-steps). Clients are unchanged.
- **Cost.** New queries of the dataset wait while the catalog applies the deletion. A program that omits the later steps deletes their tiles too.
- **Tests.** `HttpApiTest.noSnapshotHasAPartOfABulkDeletion`, `newLeaderFinishesABulkDeletionWithoutItsClient`, `BulkDeletionTest.pendingDeletionEndsEveryTileAtOneVersion`,
  `test_query_sees_all_or_none_of_a_deletion_of_several_steps`.
