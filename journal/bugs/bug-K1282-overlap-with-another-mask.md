# K1282: an overlap with another mask of one variable counted twice

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** Two files repeated steps of two variables, and one file masked a part of one variable. The second got only the warning of two forecasts.
- **Cause.** One hash covers all values of a reading, so a missing value made it differ.
- **Fix.** If one of 2 to 8 variables has missing values, the comparison of [K1211](bug-K1211-separately-packed-overlap.md) samples each variable where both tiles have it.
  All partners count as equal if no sampled value differs, and every variable has several common values.
- **Rejected.** Accepting any one equal variable as proof would refuse different measurements that share a static field.
- **Cost.** For such tiles with common readings that differ, two more passes over the intersection for each variable up to the first that differs. [K1285](bug-K1285-overlap-with-exchanged-bands.md) has the timing, extends the fix, and lists what stays open.
- **Tests.** `test_overlap_with_another_mask_of_one_variable_is_a_conflict`, and `test_masked_measurements_with_a_common_variable_are_accepted` for distinct files.
