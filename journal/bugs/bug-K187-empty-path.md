# K187: an empty path ingested the working directory

- **Found by** an independent tester (a model), on 61d18a1.
- **How it showed.** `client.ingest(dataset, [""])`, as from a blank line of a list, committed every supported file below the working directory.
- **Cause.** Java resolves the empty path to that directory. Only the command's own arguments were checked.
- **Fix.** An empty path is `invalid_input`, before any file is read.
- **Cost.** None.
- **Test.** `test_empty_path_ingests_nothing`.
- **Rerun.** The tester's script passes.

## Retest

An independent tester (a model): On c430205, the fix held in one simple case.
