# K1285: an overlap with exchanged bands counts twice (open)

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it shows.** Two files repeat readings, but `band_1` of one is `band_2` of the other. The second gets only the warning of two forecasts.
  So do the differently masked files that [K1282](bug-K1282-overlap-with-another-mask.md) excludes: with over 8 varying variables, or one that lacks several common values.
- **Cause.** Variables are compared by name, and unlabelled bands are named by index ([K952](bug-K952-components-without-labels.md)).
- **Not fixed.** A comparison of every pair of variables was not tried. It would still miss exchanged bands in files that do not overlap. The excluded masks look like different measurements that share static fields.
- **Test.** `test_overlap_with_exchanged_bands_is_a_conflict`, expected to fail.
