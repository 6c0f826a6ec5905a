# K1216: a rounded copy of a fine cube counted twice

- **Found by** a tester (a model), on a build after 0.6.0. It is the rest of [K1103](bug-K1103-rounded-copy-of-small-cube.md).
- **How it showed.** A cube of 20 steps, with pixels of 0.0003° and some missing values, was accepted again with its coordinates rounded to 4 decimals.
- **Cause.** Where each chunk has one time, the pixel's size was capped by an estimate from the readings of all steps. No valid reading had a partner within a quarter of that, so the copy seemed a complement.
- **Fix.** The size comes only from the readings per step.
- **Cost.** None known.
- **Test.** `test_rounded_copy_of_a_cube_with_one_step_per_chunk_is_a_conflict`.
