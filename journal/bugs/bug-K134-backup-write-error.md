# K134: a backup to a full local disk blames a coordinator

- **Found by** an independent tester (a model); case `outputs/08`.
- **How it showed.** The command retried for 60 s, and then reported `unavailable` with the address of a coordinator.
- **Cause.** Errors of the file and of the socket were both `IOException`, which is retried.
- **Fix.** The file's errors are unchecked, as those of a result's files are. The directory is now synced after the rename too.
- **Cost.** None.
- **Tests.** `test_backup_reports_a_local_write_error_at_once`.
- **Rerun.** `outputs/08` exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case; the backup failed after 0.2 s with the local cause.
