# K348: a measurement's components were reordered, but not its flags

- **Found by** an independent tester (a model), on bf38bb59. c391550f has it for coordinates of one dimension.
- **How it showed.** `bt` lists `frequency` and `qc` does not. In a file with another band order, `bt_0` got the flag of the other band, so `qc_0 == 0` let a flagged value pass.
- **Cause.** Labels were found per variable, and only labelled sources are renamed.
- **Fix.** A variable without labels inherits those of its named dimension. One with partial labels, such as `#0,500`, keeps them and gets the rest as a detail,
  so another order is a `conflict`. `GroupedNames` gives a source that the dataset lacks the index of the others with its label, which covers datasets of c391550f.
- **Failed attempts.** None.
- **Cost.** Tiles that were stored so need `--replace`. A partially labelled variable is compared only once one tile records its detail.
  Dimensions without names inherit nothing, since equal lengths do not show that they are the same.
- **Second fix.** In HDF5 without dimension names the flag still kept its order. If components must be reordered, and another selected variable has no labels
  along a dimension of equal length of which either lacks a name, the file is now a `conflict` that names `--variables`. So is the rerun of such a file
  that an earlier release reordered, even if the lengths are equal by chance.
- **Tests.** `test_reordering_beside_unnamed_dimension_of_equal_length_is_a_conflict`, `test_flag_keeps_the_band_of_its_measurement`, `GroupedNamesTest.componentWithoutRecordedLabelIsReorderedWithOthers`. The tester's script passes.

## Retest

An independent tester (a model): On d1b6e85c, the script passed, as did rotations of three bands, a subset and two further dimensions. In a rerun, only misordered tiles conflicted.

An independent tester (a model): On 8b9869ab, reordered bands beside an unlabelled flag were a conflict, and were renamed without it.
