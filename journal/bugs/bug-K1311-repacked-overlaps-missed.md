# K1311: two kinds of separately packed overlaps counted twice

- **Found by** a tester (a model), on a build after 0.6.0, in a check of [K1211](bug-K1211-separately-packed-overlap.md).
- **How it showed.** Two downloads with 12 common steps got only a warning if snowfall was 0 throughout one, or if they had one scale and offsets 13.97 steps apart.
- **Cause.** A constant has the scale 1, so its tolerance exceeded 1% of the range. Such a variable was compared exactly, and outweighed the equal ones.
  Ranges within 0.05 of a whole number of steps apart counted as one packing.
- **Fix.** `RepackedValues` compares the scales and offsets themselves. Offsets a whole number of steps apart allow only for float32 arithmetic. A constant with the scale 1 is exact.
  A coarse variable is compared within half of the sum of the steps, and is no evidence: another equal variable must vary with time.
- **Rejected.** The whole sum for coarse variables: adjacent classes in an integer and a float variable would be equal.
- **Cost.** Tiles whose only repacked variable is coarse are read once more at 64 readings, and throughout the intersection if those agree; not timed.
- **Tests.** `test_overlap_with_other_packings_is_a_conflict`. For distinct files, `coarse_beside_static_field` and `one_step_apart_with_aligned_offsets` of `test_other_measurements_with_common_bands_are_accepted`.
