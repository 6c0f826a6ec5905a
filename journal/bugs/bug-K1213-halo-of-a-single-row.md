# K1213: one row of an ocean grid kept its cyclic halo

- **Found by** a tester (a model), on a build after 0.6.0.
- **How it showed.** A zonal section of 140 cells had 142 readings.
- **Cause.** `TripolarFold` needed positions that vary along two axes, and several matches in a column.
- **Fix.** A simultaneous row that circles the Earth's axis loses the last cells that repeat its first in position and values.
- **Cost.** The rerun of such a file is a `conflict`. A grid that was stacked into one dimension keeps its halo and fold, like any list of points.
- **Test.** `TripolarFoldTest.removesHaloOfSingleRow`.
