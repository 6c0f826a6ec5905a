# K127: over a write-protected output the command exits 1, but has replaced it

- **Found by** an independent tester (a model); case `clients/13`.
- **How it showed.** The new result was in place, the protected one in a hidden directory, and the status 1.
- **Cause.** The previous tree was deleted after the renames, and that failure failed the command.
- **Fix.** A write-protected output is refused before the query. If the deletion fails nonetheless, the command succeeds, and a warning
  names the directory.
- **Cost.** A write-protected single file, which was replaced before, is refused too.
- **Tests.** `StagedOutputTest.refusesWriteProtectedResult`.
- **Rerun.** `clients/13` exits 0.

## Retest

An independent tester (a model): On 4232225, reran the original case; it passed. A signal during the sync has the same effect as the bug (see K8).
