package io.kelvin.core;

import java.util.function.IntConsumer;

/**
 * Cuts a grid into equal blocks, and numbers them. Immutable and thread-safe.
 *
 * <p>A block covers {@code stepsPerBlock} steps, {@code 2^heightLog2} rows and {@code 2^widthLog2}
 * columns; blocks at the edges are padded. Its index is {@code stepGroup * getSpatialBlockCount()}
 * plus its position along a Hilbert curve, so a range of indices is a compact area.
 */
public final class BlockLayout {
  private static final int MAX_COUNT = 1 << 30;

  private final Grid grid;
  private final int widthLog2;
  private final int heightLog2;
  private final int stepsPerBlock;
  private final int blockColumnCount;
  private final int blockRowCount;
  private final RectangleCurve curve;

  public BlockLayout(Grid grid, int widthLog2, int heightLog2, int stepsPerBlock) {
    if (widthLog2 < 0
        || heightLog2 < 0
        || stepsPerBlock < 1
        || Math.scalb((double) stepsPerBlock, widthLog2 + heightLog2) > MAX_COUNT) {
      throw new IllegalArgumentException(
          "invalid block shape: widthLog2=%d, heightLog2=%d, stepsPerBlock=%d"
              .formatted(widthLog2, heightLog2, stepsPerBlock));
    }
    this.grid = grid;
    this.widthLog2 = widthLog2;
    this.heightLog2 = heightLog2;
    this.stepsPerBlock = stepsPerBlock;
    blockColumnCount = Math.ceilDiv(grid.width(), 1 << widthLog2);
    blockRowCount = Math.ceilDiv(grid.height(), 1 << heightLog2);
    curve = new RectangleCurve(blockColumnCount, blockRowCount);
    QueryFields.checkResultLimit(
        "the block count of the result",
        (double) blockColumnCount
            * blockRowCount
            * Math.ceilDiv(grid.getStepCount(), stepsPerBlock),
        MAX_COUNT);
  }

  public Grid grid() {
    return grid;
  }

  public int widthLog2() {
    return widthLog2;
  }

  public int heightLog2() {
    return heightLog2;
  }

  public int stepsPerBlock() {
    return stepsPerBlock;
  }

  public int getBlockColumnCount() {
    return blockColumnCount;
  }

  public int getBlockRowCount() {
    return blockRowCount;
  }

  public int getStepGroupCount() {
    return Math.ceilDiv(grid.getStepCount(), stepsPerBlock);
  }

  /** Returns the number of blocks in one step group. */
  public int getSpatialBlockCount() {
    return blockColumnCount * blockRowCount;
  }

  public int getBlockCount() {
    return getSpatialBlockCount() * getStepGroupCount();
  }

  public int getCellsPerBlock() {
    return stepsPerBlock << (widthLog2 + heightLog2);
  }

  public int getBlockIndex(int stepGroup, int blockRow, int blockColumn) {
    return stepGroup * getSpatialBlockCount() + curve.getIndex(blockColumn, blockRow);
  }

  /** Returns the block that contains a cell of the grid. */
  public int getBlockOfCell(int step, int row, int column) {
    return getBlockIndex(step / stepsPerBlock, row >> heightLog2, column >> widthLog2);
  }

  /** Returns the index, within its block, of a cell of the grid. */
  public int getCellInBlock(int step, int row, int column) {
    int rowInBlock = ((step % stepsPerBlock) << heightLog2) | (row & ((1 << heightLog2) - 1));
    return (rowInBlock << widthLog2) | (column & ((1 << widthLog2) - 1));
  }

  public int getStepGroup(int block) {
    return block / getSpatialBlockCount();
  }

  public int getBlockRow(int block) {
    return curve.getRow(block % getSpatialBlockCount());
  }

  public int getBlockColumn(int block) {
    return curve.getColumn(block % getSpatialBlockCount());
  }

  /**
   * Visits a superset of the blocks that readings within the bounds map to: each block once, in no
   * particular order, and none unless {@link Grid#intersects} holds.
   */
  public void forEachBlock(Bounds bounds, IntConsumer action) {
    int firstGroup = grid.getNearestStep(bounds.minTimeMillis()) / stepsPerBlock;
    int lastGroup = grid.getNearestStep(bounds.maxTimeMillis()) / stepsPerBlock;
    grid.forEachRectangle(
        bounds,
        new CellMapping.RectangleVisitor() {
          // The first block column that no earlier rectangle has visited.
          private int column;

          @Override
          public void visit(double minColumn, double maxColumn, double minRow, double maxRow) {
            int firstRow = clampCell(minRow, grid.height()) >> heightLog2;
            int lastRow = clampCell(maxRow, grid.height()) >> heightLog2;
            int firstColumn = clampCell(minColumn, grid.width()) >> widthLog2;
            int lastColumn = clampCell(maxColumn, grid.width()) >> widthLog2;
            for (column = Math.max(column, firstColumn); column <= lastColumn; column++) {
              for (int row = firstRow; row <= lastRow; row++) {
                int position = curve.getIndex(column, row);
                for (int group = firstGroup; group <= lastGroup; group++) {
                  action.accept(group * getSpatialBlockCount() + position);
                }
              }
            }
          }
        });
  }

  /** Returns the row or column, of {@code cellCount}, that is nearest to a fractional one. */
  public static int clampCell(double position, int cellCount) {
    return Math.clamp((long) position, 0, cellCount - 1);
  }
}
