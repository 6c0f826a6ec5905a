package io.kelvin.executor.partial;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import io.kelvin.core.CellMapping;
import io.kelvin.core.Grid;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the chunks that cannot change the result of a query that {@link
 * io.kelvin.core.Query#keepsOnlyLatestReadings}; see journal/early-stop.md.
 *
 * <p>A chunk is superseded if each cell that it can reach has a later reading in one of this node's
 * partials. That reading is one of the query's, whatever becomes of the partial, so a cell's latest
 * readings are never superseded. Every attempt at their task therefore scans them.
 */
final class EarlyStop implements CellMapping.RectangleVisitor {
  /** Examining this many cells takes about as long as reading and scanning a chunk. */
  private static final long MAX_CELL_COUNT = 1 << 16;

  private final BlockLayout blocks;
  private final IntFunction<@Nullable SharedBlock> blockFinder;
  private final int firstStep;
  private final int lastStep;
  private final double maxSeconds;
  private boolean isSuperseded = true;

  private EarlyStop(
      BlockLayout blocks, IntFunction<@Nullable SharedBlock> blockFinder, Bounds bounds) {
    this.blocks = blocks;
    this.blockFinder = blockFinder;
    firstStep = blocks.grid().getNearestStep(bounds.minTimeMillis());
    lastStep = blocks.grid().getNearestStep(bounds.maxTimeMillis());
    // The scan computes the variable time by the same division.
    maxSeconds = bounds.maxTimeMillis() / 1000.0;
  }

  /** {@code blockFinder} returns null for a block that this node does not hold. */
  static boolean isSuperseded(
      BlockLayout blocks, IntFunction<@Nullable SharedBlock> blockFinder, Bounds bounds) {
    EarlyStop check = new EarlyStop(blocks, blockFinder, bounds);
    blocks.grid().forEachRectangle(bounds, check);
    return check.isSuperseded;
  }

  @Override
  public void visit(double minColumn, double maxColumn, double minRow, double maxRow) {
    Grid grid = blocks.grid();
    int firstRow = BlockLayout.clampCell(minRow, grid.height());
    int lastRow = BlockLayout.clampCell(maxRow, grid.height());
    int firstColumn = BlockLayout.clampCell(minColumn, grid.width());
    int lastColumn = BlockLayout.clampCell(maxColumn, grid.width());
    isSuperseded &=
        (lastStep - firstStep + 1.0) * (lastRow - firstRow + 1) * (lastColumn - firstColumn + 1)
            <= MAX_CELL_COUNT;
    for (int step = firstStep; step <= lastStep && isSuperseded; step++) {
      for (int row = firstRow; row <= lastRow && isSuperseded; row++) {
        isSuperseded = isRowSuperseded(step, row, firstColumn, lastColumn);
      }
    }
  }

  private boolean isRowSuperseded(int step, int row, int firstColumn, int lastColumn) {
    int columnMask = (1 << blocks.widthLog2()) - 1;
    for (int column = firstColumn, count; column <= lastColumn; column += count) {
      count = Math.min(lastColumn, column | columnMask) - column + 1;
      SharedBlock block = blockFinder.apply(blocks.getBlockOfCell(step, row, column));
      if (block == null
          || !block.exceedsScore(blocks.getCellInBlock(step, row, column), count, maxSeconds)) {
        return false;
      }
    }
    return true;
  }
}
