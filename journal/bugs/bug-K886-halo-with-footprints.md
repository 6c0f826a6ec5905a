# K886: `--footprints` made halo columns count twice

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** A curvilinear grid of 1,152 cells had 1,184 readings.
- **Cause.** `RepeatedMeridians` compared the derived corners, which are extrapolated at the edges of the array.
- **Fix.** Corners are not compared, as in `TripolarFold`.
- **Cost.** None.
- **Tests.** `TripolarFoldTest.removesHaloColumnsWhoseCornersDiffer`.
