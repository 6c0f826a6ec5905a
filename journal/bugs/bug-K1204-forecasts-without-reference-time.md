# K1204: forecast runs without a reference time are a conflict (open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it shows.** The second of two runs that share 8 of 10 steps is refused as `shared_readings`.
- **Cause.** Nothing in the files tells it from a later download of a rolling window with revised values.
- **No safe fix.** Accepting it would count such downloads twice. A scalar coordinate per run, or `--keep-both`, settles it.
- **Test.** `test_tiles_that_resemble_duplicates_are_accepted`, expected to fail.
