# K816: The cyclic halo of an ocean grid counted twice

- **Found by.** An independent tester (a model), find clients/07.
- **How it showed.** 442 cells of an MPIOM file counted twice, without a warning.
- **Cause.** `RepeatedMeridians` needs a first row that circles the pole in one direction.
- **Fix.** `TripolarFold` compares the last columns with the first cell by cell, and looks for the fold without them.
- **Cost.** None was measured.
- **Tests.** `TripolarFoldTest.keepsEachCellOnceBesideCyclicHalo`.
