# K1315: one row of an ocean grid kept its halo if it had several steps, or was rolled

- **Found by** a tester (a model), on a build after 0.6.0. It is the rest of [K1213](bug-K1213-halo-of-a-single-row.md).
- **How it showed.** 12 steps of 140 cells counted 1,704 instead of 1,680, without a warning. One rolled row counted 142.
- **Cause.** `TripolarFold` recognized a row by the tile's shape, whose rows were the steps, and compared only its ends.
- **Fix.** A row is a tile whose positions vary along one axis, and whose time does not. Its halo is 1 to 4 cells that repeat those before them, counted cyclically, which covers both ends and any roll.
  A cell is removed if every variable repeats in every step, with its sign. A variable that numbers the cells consecutively, like CMIP's `i`, is not compared; the first version did, and kept those halos. Away from the ends, the halo must have several distinct positions and be the only one, and the row must close.
- **Cost.** The rerun of such a file is a `conflict`. The positions of simultaneous points are decoded once more; not timed. A rolled halo of one cell stays, since it looks like two stations at one position.
- **Tests.** `TripolarFoldTest.removesHaloOfRowForEveryStepCountAndShift`, `comparesIdsOfRowButNotItsIndex`, `keepsRepeatedPositionsThatAreNoHalo` and `keepsRepeatedPositionsOfRowWithOtherTimesOrValues`.
