# K1355: points whose values are consecutive numbers lost a reading

- **Found by** `test_global_grid_has_every_meridian_in_its_column`, which failed after the fix of [K1315](bug-K1315-halo-of-a-row-with-steps.md).
- **How it showed.** Of 1,441 points around a parallel, with the values 0 to 1,440, the last was removed as a halo.
- **Cause.** K1315 does not compare a variable that numbers the cells. This file had no other, so nothing differed.
- **Fix.** Such a variable is compared if no other varies by cell.
- **Cost.** None.
- **Tests.** That one, unchanged, and `TripolarFoldTest.comparesIdsOfRowButNotItsIndex`. Both fail without the fix.
