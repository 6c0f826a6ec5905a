# K887: the fold of a cut or rolled tripolar grid counted twice

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** A range of columns had 900 readings for 848 cells, and a rolled grid 1,440 for 1,333.
- **Cause.** Only the pivots -4 to 4 were tried.
- **Fix.** The positions of the edge row are hashed, and each coincidence with a nearby row counts for its pivot. Every pivot applies that has more than two matches and over a quarter of the possible ones.
- **Cost.** One hash table for each edge of a tile with 2-D positions; not timed. A cut that leaves at most two matches in its edge row keeps those cells twice.
- **Tests.** `TripolarFoldTest.keepsEachCellOnceInRolledOrCutColumns`. `keepsEachCellOnceInCutWithOneMirroredCell` shows the open case as an expected failure.
