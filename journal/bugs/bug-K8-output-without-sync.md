# K8: an output is renamed into place without a sync

- **Found by** an earlier check of d6359ce.
- **How it showed.** From the code: after a power loss, a published Zarr output could lack chunks, which read as empty cells, while the
  previous output was gone.
- **Cause.** `StagedOutput.publish` synced nothing.
- **Fix.** Every file and directory is synced before the rename, and the parent after it. Only then are the previous output deleted and the
  result released.
- **Failed attempt.** At first the sync held the lock that the signal handler needs. An independent tester (a model) found that Ctrl-C during
  the sync then replaced the output. Only the renames hold it now (`closeDuringTheSyncKeepsPreviousResult`).
- **Cost.** One fsync per file, 16 at a time.
- **Tests.** `StagedOutputTest.syncsEveryFileBeforeTheRenameAndTheParentBeforeTheDeletion` and `keepsPreviousResultIfASyncFails`.
- **Rerun.** There is no script in shared/bugs, and no power loss was simulated.

## Retest

An independent tester (a model): Read the change, and sent SIGTERM at several stages of writing an output on 4232225; no power loss was tried. It found a regression: a signal during the sync exits 143 but replaces the previous output.

Another independent tester (a model): On 8d12971 SIGTERM during the sync of an output ended the command in 0.8 s and left the previous output in place. Power loss was not tried.
