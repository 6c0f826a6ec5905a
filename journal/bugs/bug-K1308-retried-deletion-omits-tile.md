# K1308: a repeated deletion by `tile_ids` omitted a tile that it had deleted

- **Found by** an independent tester (a model), whose checker saw a tile that no reply had deleted.
- **How it showed.** A deletion of three ids timed out after its commit, and another client ingested one of them again. The retry, with the same key, reported two tiles.
- **Cause.** The selection took each id's latest version, and dropped it because that was later than the request. The deleted version was no candidate.
- **Fix.** It takes each id's latest version up to the request's base version. Only the leader selects, so no command's effect changes.
- **Cost.** None.
- **Test.** `BulkDeletionTest.retryReportsADeletedTileWhoseIdWasIngestedAgain` fails without the fix.
