# K702: the footprints of a fine grid leak into the neighbouring cells

- **Found by** an independent tester (a model); case `answers/03`.
- **How it showed.** On the cells of a 3 arc-second grid with float32 coordinates, 430 of 2,896 missing pixels got a neighbour's value.
- **Cause.** A side snapped to a cell edge within 1/256 of a cell, but the error of a coordinate is absolute.
- **Fix.** From language version 3, `CoordinatePrecision` derives the error from the packing of the tile's coordinates, so stored tiles are corrected too. A float32 longitude
  has at least the error of 360°, since users wrap longitudes in float32. Ingest stores widened float32 coordinates as float32, so that their precision is known.
- **Rejected.**
  - The lowest set bit of the tile's coordinates is their true precision, and the index has it. But a segment merges that statistic over its members, so a compaction would change results.
  - The precision of each reading's own value differs between neighbours, which then disagree about their common side.
  - Fitting an evenly spaced axis at ingest leaves an error of about 1/sqrt(n) of the rounding, which still exceeds 1/256 of a cell in small or fine tiles.
- **Retest.** An independent tester (a model) broke the first version, which took any integer packing of up to a quarter of a pixel for an error. A 5° grid with integer axes gave the means
  `0 100 100 100 0` on 2° cells, for `0 75 100 75 0`. A scan cannot tell exact multiples from rounded ones, so only a scale of up to 1e-4° counts now.
- **Cost.** With float32 coordinates and cells under 0.016°, a side near a cell edge can move by up to 7 m, and at most a quarter of a cell.
- **Test.** `test_rounded_coordinates`, and `test_exact_coordinates_are_not_moved_to_a_near_edge` for the other direction.
