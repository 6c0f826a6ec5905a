# K974: a narrow tile with several times pairs the next pixel

- **Found by** the fix of [K970](bug-K970-partner-tolerance.md).
- **How it shows.** A tile of 1000 × 4 pixels of 3 m with 3 steps has a tolerance of over one pixel. So equal values at the edge of its neighbour count as repeated readings, as in K970.
- **Cause.** The index does not show the number of time steps if a chunk has several times, as those of narrow tiles and of swaths do. The spacing is then estimated as that of a square raster.
  Only pixels of up to 0.00005° are affected.
- **Fix.** For a pair that passes the screen, `PixelSpacing` measures the median distance to the nearest position of the same time. It reads nothing if the pixels are too large to matter.
- **Failed attempt.** The distance between successive stored readings: a narrow raster is stored as points, in an order that separates neighbours.
- **Test.** `TileComparerTest.narrowTimeSeriesSharesOnlyItsCommonPixelsWithANeighbour`.
