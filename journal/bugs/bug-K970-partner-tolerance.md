# K970: the tolerance of partners missed float32 copies, and paired adjacent pixels

- **Found by** a test of the duplicate check with small cubes and narrow rasters.
- **How it showed.** A cube of 3 × 3 pixels of 10 m with 365 steps and one missing value was accepted again with float32 positions, and counted twice. A raster of integer heights with pixels
  of 0.5 to 3 m and the 1000 × 60 tile beside it were a `conflict`, with the advice to remove 1,000 readings, although they have no common pixel.
- **Cause.** Valid readings are partners within a quarter of the spacing, which `TileOutline` estimated as extent / sqrt(readingCount). Time steps lower that below the rounding of float32, so the
  copy looked like a complement. An elongated box raises it by the square root of the aspect ratio, so from 16:1 on the next pixel was a partner.
- **Fix.** If a tile's chunk bounds are all float32 values, the tolerance is at least their half ulp, which is half of the least distance between such pixels. If each chunk has one time, the spacing is at most
  that of the box's area per reading of a step.
- **Rejected.** Half an ulp for every tile: at 140°E that is 0.7 m, and pairs float64 pixels of 0.5 m. The area for every tile: that of a row of stations is 0, so their tolerance would fall with each step.
- **Limits.** Two remained, and are fixed: [K974](bug-K974-narrow-series-refused.md) and [K1103](bug-K1103-rounded-copy-of-small-cube.md).
- **Tests.** `PartnerToleranceTest`, and in `test_duplicates.py` `test_float32_copy_of_a_small_cube_is_a_conflict` and `test_narrow_tile_beside_a_fine_raster_reports_no_overlap`.
