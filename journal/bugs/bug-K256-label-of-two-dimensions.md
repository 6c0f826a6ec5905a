# K256: a coordinate of two dimensions does not tell bands apart

- **Found by** reading the code, after the retest of [K255](bug-K255-polarization-beside-frequency.md).
- **How it shows.** Files with `polarization(time, frequency)` of `[["V", "H"]]` and `[["H", "V"]]` are both accepted, and `bt_0` mixes V and H.
- **Cause.** `ComponentLabels` reads a coordinate by index only if it has just that dimension. Of any other, it uses only a text that all elements share.
- **Fix.** `LabelDetails` reduces a coordinate of any rank to its values per component. They are a detail of the source, as in `bt[19.35] {polarization=V}`, and are compared only
  if both sources have one, so recorded labels stay valid. A rerun records the detail. The Python client runs the command, and has no labels of its own.
- **Rejected.** Extending the label: datasets of c391550f would have refused their product's further files.
- **Cost.** A product whose nominal values change needs `--assume-same-groups`. Numbers that vary within a file, a single row of more than 3 significant digits
  (5 for a frequency or wavelength), and coordinates of more than 4,194,304 elements still do not identify components.
- **Second fix.** Components without another detail, along a dimension that is at most numbered, get the direction of a measured vertical or spectral coordinate
  (`CoordinateDirection`). Labelled levels do not, since they are renamed in a reversed file; nor do casts along a dimension such as `obs`.
- **Remains.** Components are matched by index if their coordinate is not strictly monotonic in all rows, has more than 4,194,304 elements, or is that of fewer than 16 profiles
  ([K461](bug-K461-chance-direction-conflicts.md)), and if two files have other levels in the same direction. Those are indistinguishable from other measured values.
- **Regressions.** [K345](bug-K345-measured-depths-conflict.md), [K346](bug-K346-one-step-file-conflicts.md) and [K348](bug-K348-flags-not-reordered.md).
- **Tests.** `test_measured_heights_must_keep_their_direction`, `AmbiguousFilesTest.distinguishesSources` (expected to fail, for a single profile),
  `test_polarizations_of_two_dimensions_identify_bands`, `test_coordinate_of_any_rank_identifies_components`,
  `MixedTilesTest.repeatedUploadAddsDetailToLabelledSource`, `GroupedNamesTest.comparesDetailsOnlyIfBothSourcesStateThem`.
- **Rerun.** After an upgrade of a cluster from c391550f, five reruns got their first versions, five further files were accepted, and two of other polarizations were conflicts.

## Retest

An independent tester (a model): On bf38bb59, swapped polarizations were renamed or refused in all 21 cases, also after an upgrade. The fix caused K345 and K346, and widened K348.

An independent tester (a model): On 8b9869ab, the second fix caused K461.

An independent tester (a model): On 8b9869ab, measured heights on plain, numbered and pressure levels were accepted. The second fix caused K461.

## Resolution

Closed: a strictly monotonic coordinate gives [its direction, whatever its name and length](../component-labels.md). Other measured levels in the same direction match by index; that is a limit. Tests: `test_direction_counts_whatever_the_name_and_length`, `AmbiguousFilesTest.distinguishesSources`.
