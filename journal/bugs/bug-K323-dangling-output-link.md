# K323: an output replaced a dangling symbolic link

- **Found by** an independent tester (a model) as a lead; a developer (a model) reproduced it.
- **How it showed.** `--output link.nc` and `cluster backup link` replaced the link with a file. `--output link.zarr` failed with an internal
  error after the query had run.
- **Cause.** `Files.exists` follows links, so the path seemed unused.
- **Fix.** A query writes to the link's target, as it does if that exists. A loop, or a target in a missing directory, is refused before the query runs.
  A backup, whose file must be new, refuses any link.
- **Tests.** `StagedOutputTest.writesThroughDanglingSymbolicLinks` and `refusesSymbolicLinkToItselfOrIntoAbsentDirectory`,
  `AdminCommandsTest.backupDoesNotReplaceADanglingSymbolicLink`.
- **Rerun.** All three commands keep the link.

## Retest

An independent tester (a model): On bf38bb59, the fix held for dangling links, a loop, a missing directory and a backup, but exposed K349.
