# K887: the fold of a cut or rolled tripolar grid counted twice

- **Found by** an independent tester (a model), on a build after 0.6.0.
- **How it showed.** A range of columns had 900 readings for 848 cells, and a rolled grid 1,440 for 1,333.
- **Cause.** Only the pivots -4 to 4 were tried. After that was fixed, a cut at a pole of the fold still left too few matches.
- **Fix.** The positions of the edge row are hashed, and each coincidence with a nearby row counts for its pivot. Every pivot applies that has more than two matches and over a quarter of the possible ones.
  Fewer matches lie in a corner of the cut. There they count if they are a complete mirror image about one point, no other cells nearby coincide, and all cells of a layer have one time.
  As before, a cell goes only if its values equal its original's.
- **Rejected.** A lower threshold: two trajectories that start at one point have one match too, and positions that are coarser than their cells have many.
- **Cost.** One hash table for each edge of a tile with 2-D positions, and 496 comparisons for each end of an edge; not timed.
- **Tests.** `TripolarFoldTest.keepsEachCellOnceInEveryCut` tries all 40,896 cuts of two or more columns of eight folds. `keepsCoincidentCornerCellsOfOtherArrangements`.
