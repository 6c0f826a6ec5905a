# K707: a deletion that got 404 later removes an acknowledged tile

- **Found by** an independent tester (a model).
- **How it showed.** A cut-off follower forwarded its copy of a `DELETE` after the client's retry had got 404 and the tile had been ingested. The request had no `base_version`.
- **Cause.** The catalog remembers a deletion's key in the row that it ends, so a rejection left no record.
- **Fix.** The route commits a rejection's reply by its key, as administrative requests do. A success needs no such record, so bulk deletions do not evict the others' replies.
- **Cost.** One more commit for a rejected deletion.
- **Test.** `HttpApiTest.rejectedDeletionDoesNotSucceedWhenItIsRepeated`.
