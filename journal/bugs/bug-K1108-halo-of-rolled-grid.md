# K1108: the cyclic halo of a rolled ocean grid counted twice

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** 60 rows of a CMIP6 grid with a halo of 2 columns gave 9,708 readings for 9,670 cells after xarray's `roll`.
- **Cause.** `TripolarFold` compared only the last columns with the first.
- **Fix.** It also finds two adjacent columns anywhere that repeat the two before them, and removes the cells with equal times and values.
- **Cost.** A few decoded rows and columns per file. A rolled halo of another width is not found.
- **Tests.** `TripolarFoldTest.keepsEachCellOnceBesideRolledHalo`.
