# K1327: `--replace` cannot shift a series by whole time steps (open)

- **Found by** an independent tester (a model), who followed the changelog for 24 hourly files whose zone 0.6.0 had ignored.
- **How it shows.** 21 files fail with "2 live tiles would end", and each rerun corrects 1 to 3 more. No tile is lost or counts twice.
- **Cause.** Each corrected file has the positions and times of its successor's misread tile, which the same command is about to replace.
- **Rejected.** Committing such a file beside the other tile. If the successor then failed, a time step would count twice.
- **Not tried.** Submitting a refused file again once the command has replaced the tile that its conflict names. That takes one commit after another along the whole series.
- **Test.** `test_series_is_shifted_by_a_whole_step`, expected to fail. It also checks the workaround: delete the tiles first.
