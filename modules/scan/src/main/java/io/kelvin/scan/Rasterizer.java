package io.kelvin.scan;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Grid;

/** Visits the rows of each block that a {@link MapPolygon} can reach. */
abstract sealed class Rasterizer permits CentreRasterizer, OverlapRasterizer {
  final BlockLayout layout;
  final MapPolygon polygon;
  final OverlapBatches batches;
  private final Grid grid;

  /** By column from {@link #firstColumn} on; all 0 between rows. */
  long[] differences = {};

  // The columns of the current block that the polygon can overlap.
  int firstColumn;
  int endColumn;

  Rasterizer(BlockLayout layout, MapPolygon polygon, OverlapBatches batches) {
    this.layout = layout;
    this.polygon = polygon;
    this.batches = batches;
    grid = layout.grid();
  }

  /** Adds the polygon's cells in one row of the current block to the batches. */
  abstract void addRow(int step, int row);

  /** Adds the cells of the polygon, whose area must be finite and not 0, to the batches. */
  final void addCells(int step) {
    int minColumn = clampEdge(Math.floor(polygon.minColumn), grid.width());
    int columnLimit = clampEdge(Math.ceil(polygon.maxColumn), grid.width());
    int rowLimit = clampEdge(Math.ceil(polygon.maxRow), grid.height());
    for (int firstRow = clampEdge(Math.floor(polygon.minRow), grid.height()), endRow;
        firstRow < rowLimit;
        firstRow = endRow) {
      endRow = Math.min(rowLimit, getBlockEnd(firstRow, layout.heightLog2()));
      for (firstColumn = minColumn; firstColumn < columnLimit; firstColumn = endColumn) {
        endColumn = Math.min(columnLimit, getBlockEnd(firstColumn, layout.widthLog2()));
        if (batches.selectBlock(step, firstRow, firstColumn)) {
          if (differences.length < endColumn - firstColumn + 1) {
            differences = new long[2 * (endColumn - firstColumn)];
          }
          for (int row = firstRow; row < endRow; row++) {
            addRow(step, row);
          }
          batches.completeReading();
        }
      }
    }
  }

  private static int clampEdge(double edge, int cellCount) {
    return Math.clamp((long) edge, 0, cellCount);
  }

  private static int getBlockEnd(int index, int sizeLog2) {
    return ((index >> sizeLog2) + 1) << sizeLog2;
  }
}
