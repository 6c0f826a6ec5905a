# K162: frequent elections stop collection

- **Found by** an independent tester (a model), from a lead.
- **How it showed.** With terms shorter than `upload_timeout_seconds`, the files of purged tiles stayed. Nothing was lost.
- **Cause.** The times of allocations and of the last inventories were only in the leader's memory, so each term started both waits anew.
- **Fix.** The catalog records each reservation with its running time, and a later leader advances the watermark from those. The period
  of the inventories follows the running time too.
- **Failed attempt.** The first fix recorded one reservation and left the inventories alone. Its test restarted the node, which forces an
  inventory, and the tester's script still failed.
- **Cost.** A new leader's first inventories can come sooner. Terms of under 10 s still collect nothing.
- **Tests.** `RetentionTest.uncommittedTileIsCollectedAlthoughNoTermLastsForTheUploadTimeout`.
- **Rerun.** `06-elections-stop-collection.py` passes.

## Retest

An independent tester (a model): On 8d12971 the original case passed once: with the leader paused every 20 s and an upload timeout of 30 s, all files of purged tiles were deleted.
