# K1312: packed measurements with disjoint masks were a conflict

- **Found by** a tester (a model), on a build after 0.6.0. It is a regression from [K1211](bug-K1211-separately-packed-overlap.md), and was in no release.
- **How it showed.** Two separately packed files with complementary masks and a common static field were refused, although no reading had the measurement in both. Unpacked, they were accepted.
- **Cause.** If any variable was repacked, a partner in any variable sufficed as evidence, and the static field had one.
- **Fix.** Repacked tiles follow the rule for different masks of [K1285](bug-K1285-overlap-with-exchanged-bands.md).
- **Cost.** What K1285 leaves open applies to repacked files too.
- **Test.** `repacked_with_disjoint_masks` of `test_other_measurements_with_common_bands_are_accepted`.
