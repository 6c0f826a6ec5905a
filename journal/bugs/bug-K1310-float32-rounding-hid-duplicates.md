# K1310: the rounding of float32 times hid repeated readings

- **Found by** a tester (a model), on a build after 0.6.0. It is a regression from the first fix of [K1214](bug-K1214-float32-times-hide-overlap.md), and was in no release.
- **How it showed.** Files with the same bits at their common steps were accepted, and counted twice: beside a tile of 0.6.0, a float64 copy, or a file with one irregular time. A rerun on 0.6.0's tiles was a `conflict`.
- **Cause.** Times were rounded to minutes only if all times of the file were near one and float32, so a stored time depended on the rest of its file.
- **Fix.** The rounding is removed, and times are stored as in 0.6.0.
- **Cost.** K1214 is open again.
- **Tests.** `test_overlap_with_equal_float32_times_is_a_conflict` and `ValidReadingsTest.keepsFloat32TimesThatAreNearWholeMinutes`.
