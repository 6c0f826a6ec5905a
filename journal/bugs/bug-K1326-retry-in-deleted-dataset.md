# K1326: the retry of a committed upload gets `conflict` while its dataset is deleted (open)

- **Found by** an independent tester (a model), in a random history with concurrent writers.
- **How it shows.** An upload with `replace` committed, and its reply timed out. Another client deleted the dataset, the retry got 409, and the dataset was undeleted with the new tile.
  Nothing acknowledged is lost, and every result is that of its snapshot. By reading, the retries of deletions are refused in the same way.
- **Cause.** `UploadChecks.findAcknowledged` checks the deletion before it searches for the request id. So does `POST .../uploads`, which a client calls between attempts, and which has no request id.
- **The converse,** which an auditor (a model) found: a bulk deletion gets 404 while the dataset is deleted, and deletes its tiles when it is repeated with the same key after the undelete.
  By reading, that refusal precedes any command, so nothing records it. This case has no test of its own.
- **Not tried.** Searching first. Logs replay that method, so it needs a feature level, and both clients would have to repeat an upload without new URLs.
- **Test.** `BulkDeletionTest.committedUploadIsAcknowledgedWhileItsDatasetIsDeleted`, expected to fail.
