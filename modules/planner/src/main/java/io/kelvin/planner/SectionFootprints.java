package io.kelvin.planner;

import io.kelvin.core.BlockLayout;
import io.kelvin.core.Bounds;
import io.kelvin.core.CellMapping;
import io.kelvin.core.Grid;
import io.kelvin.protocol.proto.PlanShape;
import java.util.Arrays;

/**
 * The blocks that each section can touch, and the density of readings that follows from them.
 *
 * <p>A section's readings are taken to be uniform over its bounds. Blocks are addressed by their
 * <em>raster index</em> (step group, row, column), so that the curve is evaluated once per block.
 */
final class SectionFootprints {
  /** Receives the estimated number of a section's readings in one block, which is positive. */
  interface BlockVisitor {
    void visit(int rasterIndex, double readingCount);
  }

  // The fields of a section's extent. An interval is a low and a high edge, in units of blocks.
  private static final int GROUPS = 0;
  private static final int ROWS = 2;
  private static final int COLUMNS = 4;
  private static final int WRAPPED_COLUMNS = 6;
  private static final int SELECTED_SHARE = 8;
  private static final int FIELD_COUNT = 9;

  /** The least length of an interval, and of its overlap with a block that it touches. */
  private static final double MIN_LENGTH = 1e-6;

  /** The fixed cost of the 16 sections that a tile unit can have. */
  private static final long UNIT_OVERHEAD_READINGS = 16 * TaskCutter.RANGE_OVERHEAD_READINGS;

  private static final float ABSENT = -1;

  private final SectionTable sections;
  private final BlockLayout layout;
  private final Grid grid;
  private final float[] extents;
  private final int[] blockOfRaster;
  private final double[] blockReadingCounts;
  private final int[] centerBlocks;
  private final int[] order;
  private final CellMapping.RectangleVisitor addToExtent = this::addRectangle;

  // The section being measured.
  private int extentOffset;
  private double selectedAreaShare;

  /** Orders the sections along the block curve, or keeps the catalog's order. */
  SectionFootprints(
      SectionTable sections,
      BlockLayout layout,
      boolean sortsAlongCurve,
      PlanShape shape,
      PlanningControl control) {
    this.sections = sections;
    this.layout = layout;
    grid = layout.grid();
    blockOfRaster = mapRasterToCurve(layout);
    extents = new float[Math.multiplyExact(FIELD_COUNT, sections.getSectionCount())];
    centerBlocks = new int[sections.getSectionCount()];
    double[] rasterCounts = new double[blockOfRaster.length];
    BlockVisitor accumulate = (index, readingCount) -> rasterCounts[index] += readingCount;
    for (int section = 0; section < centerBlocks.length; section++) {
      boolean isSelected = measureExtent(section);
      centerBlocks[section] = isSelected ? blockOfRaster[findCenter(section)] : -1;
    }
    // The visits can take minutes, so a plan that is certain to be too large ends before them.
    control.reserveBytes(countMinPairs(shape) * PlanSize.BYTES_PER_PAIR);
    for (int section = 0; section < centerBlocks.length; section++) {
      if (centerBlocks[section] >= 0) {
        control.checkCancelled();
        visitBlocks(section, 1, accumulate);
      }
    }
    blockReadingCounts = new double[rasterCounts.length];
    for (int index = 0; index < rasterCounts.length; index++) {
      blockReadingCounts[blockOfRaster[index]] = rasterCounts[index];
    }
    order = sortSections(sortsAlongCurve);
  }

  /**
   * Returns a lower bound of the (task, slice) pairs: a task reaches each slice of its sections.
   */
  private long countMinPairs(PlanShape shape) {
    double pairCount = 0;
    long maxTaskWork =
        Math.max(
            shape.getTaskReadingCount(),
            shape.getUnitReadingCount() == 0
                ? 0
                : shape.getUnitReadingCount() + UNIT_OVERHEAD_READINGS);
    for (int section = 0; section < centerBlocks.length; section++) {
      if (centerBlocks[section] >= 0) {
        double work =
            (double) (sections.getReadingCount(section) + TaskCutter.RANGE_OVERHEAD_READINGS);
        pairCount +=
            Math.min(1, work / (double) maxTaskWork)
                * (double) Math.min(countBlocks(section), blockOfRaster.length)
                / Math.max(1, shape.getSliceBlockCount());
      }
    }
    return (long) pairCount;
  }

  /** Returns an estimate per block, which is 0 only if no section can touch the block. */
  double[] getBlockReadingCounts() {
    return blockReadingCounts;
  }

  Grid getGrid() {
    return grid;
  }

  int getBlock(int rasterIndex) {
    return blockOfRaster[rasterIndex];
  }

  /** Returns the sections that can touch the grid, in the order in which tasks take them. */
  int[] getOrder() {
    return order;
  }

  int getCenterBlock(int section) {
    return centerBlocks[section];
  }

  /** Returns the estimated share of the section's readings that lie within the grid. */
  double getSelectedShare(int section) {
    return extents[section * FIELD_COUNT + SELECTED_SHARE];
  }

  /** Returns the number of blocks that {@link #visitBlocks} visits. */
  long countBlocks(int section) {
    int offset = section * FIELD_COUNT;
    boolean isWrapped = extents[offset + WRAPPED_COLUMNS] != ABSENT;
    return countSpanned(offset + GROUPS)
        * countSpanned(offset + ROWS)
        * (countSpanned(offset + COLUMNS)
            + (isWrapped ? countSpanned(offset + WRAPPED_COLUMNS) : 0));
  }

  private long countSpanned(int interval) {
    return (int) extents[interval + 1] - (int) extents[interval] + 1L;
  }

  /** Visits a superset of the section's blocks, with {@code share} of its readings. */
  void visitBlocks(int section, double share, BlockVisitor visitor) {
    int offset = section * FIELD_COUNT;
    boolean isWrapped = extents[offset + WRAPPED_COLUMNS] != ABSENT;
    double readingCount =
        share * Math.max(1, (double) sections.getReadingCount(section) * getSelectedShare(section));
    int lastGroup = (int) extents[offset + GROUPS + 1];
    int lastRow = (int) extents[offset + ROWS + 1];
    int lastColumn = (int) extents[offset + COLUMNS + 1];
    int firstSum =
        (int) extents[offset + GROUPS]
            + (int) extents[offset + ROWS]
            + (int) extents[offset + COLUMNS];
    if (firstSum == lastGroup + lastRow + lastColumn && !isWrapped) {
      visitor.visit(getRowStart(lastGroup, lastRow) + lastColumn, readingCount);
      return;
    }
    double volume =
        getLength(offset + GROUPS)
            * getLength(offset + ROWS)
            * (getLength(offset + COLUMNS) + (isWrapped ? getLength(offset + WRAPPED_COLUMNS) : 0));
    double density = readingCount / volume;
    for (int group = (int) extents[offset + GROUPS]; group <= lastGroup; group++) {
      double groupDensity = density * getOverlap(offset + GROUPS, group);
      for (int row = (int) extents[offset + ROWS]; row <= lastRow; row++) {
        double rowDensity = groupDensity * getOverlap(offset + ROWS, row);
        int rowStart = getRowStart(group, row);
        visitColumns(offset + COLUMNS, rowStart, rowDensity, visitor);
        if (isWrapped) {
          visitColumns(offset + WRAPPED_COLUMNS, rowStart, rowDensity, visitor);
        }
      }
    }
  }

  private void visitColumns(int interval, int rowStart, double density, BlockVisitor visitor) {
    int first = (int) extents[interval];
    int last = (int) extents[interval + 1];
    visitor.visit(rowStart + first, density * getOverlap(interval, first));
    for (int column = first + 1; column < last; column++) {
      visitor.visit(rowStart + column, density);
    }
    if (last > first) {
      visitor.visit(rowStart + last, density * getOverlap(interval, last));
    }
  }

  private int getRowStart(int group, int row) {
    return (group * layout.getBlockRowCount() + row) * layout.getBlockColumnCount();
  }

  private double getLength(int interval) {
    return extents[interval + 1] - extents[interval] + MIN_LENGTH;
  }

  private double getOverlap(int interval, int block) {
    float low = extents[interval];
    float high = extents[interval + 1];
    return (high < block + 1 ? high : block + 1) - (low > block ? low : block) + MIN_LENGTH;
  }

  /** Returns the square degrees of a block. */
  double getBlockArea() {
    CellMapping.Extent extent = grid.mapping().getExtent();
    double degreesPerUnit = grid.mapping().getDegreesPerUnit();
    double cellArea = extent.spanX() / grid.width() * extent.getSpanY() / grid.height();
    return Math.scalb(
        cellArea * degreesPerUnit * degreesPerUnit, layout.widthLog2() + layout.heightLog2());
  }

  private int findCenter(int section) {
    int offset = section * FIELD_COUNT;
    return getRowStart((int) getMiddle(offset + GROUPS), (int) getMiddle(offset + ROWS))
        + (int) getMiddle(findWiderColumns(offset));
  }

  private int findWiderColumns(int offset) {
    boolean isWrappedWider =
        extents[offset + WRAPPED_COLUMNS] != ABSENT
            && getLength(offset + WRAPPED_COLUMNS) > getLength(offset + COLUMNS);
    return offset + (isWrappedWider ? WRAPPED_COLUMNS : COLUMNS);
  }

  private double getMiddle(int interval) {
    return ((double) extents[interval] + extents[interval + 1]) / 2;
  }

  /** Fills in the section's extent, and returns whether it intersects the grid. */
  private boolean measureExtent(int section) {
    Bounds bounds = sections.getBounds(section);
    extentOffset = section * FIELD_COUNT;
    extents[extentOffset + COLUMNS] = ABSENT;
    extents[extentOffset + WRAPPED_COLUMNS] = ABSENT;
    selectedAreaShare = 0;
    grid.forEachRectangle(bounds, addToExtent);
    if (extents[extentOffset + COLUMNS] == ABSENT) {
      return false;
    }
    extents[extentOffset + GROUPS] = toStepGroups(bounds.minTimeMillis());
    extents[extentOffset + GROUPS + 1] = toStepGroups(bounds.maxTimeMillis());
    double share =
        Math.min(1, selectedAreaShare)
            * getShare(
                (double) bounds.minTimeMillis(),
                (double) bounds.maxTimeMillis() + 1,
                (double) grid.startMillis(),
                (double) grid.endMillis());
    extents[extentOffset + SELECTED_SHARE] = (float) share;
    return true;
  }

  private void addRectangle(double minColumn, double maxColumn, double minRow, double maxRow) {
    selectedAreaShare += getAreaShare(grid, minColumn, maxColumn, minRow, maxRow);
    extents[extentOffset + ROWS] = toBlockRows(minRow);
    extents[extentOffset + ROWS + 1] = toBlockRows(maxRow);
    int interval =
        extentOffset + (extents[extentOffset + COLUMNS] == ABSENT ? COLUMNS : WRAPPED_COLUMNS);
    // The ranges ascend. A third, which only rounding margins cause, extends the second.
    if (extents[interval] == ABSENT) {
      extents[interval] = toBlockColumns(minColumn);
    }
    extents[interval + 1] = toBlockColumns(maxColumn);
  }

  /** Returns the share of a rectangle of cell positions that lies within the grid. */
  static double getAreaShare(
      Grid grid, double minColumn, double maxColumn, double minRow, double maxRow) {
    return getShare(minColumn, maxColumn, 0, grid.width())
        * getShare(minRow, maxRow, 0, grid.height());
  }

  private float toBlockColumns(double column) {
    return toBlocks(column, grid.width(), 1 << layout.widthLog2());
  }

  private float toBlockRows(double row) {
    return toBlocks(row, grid.height(), 1 << layout.heightLog2());
  }

  private float toStepGroups(long timeMillis) {
    if (layout.getStepGroupCount() == 1) {
      return 0;
    }
    int step = grid.getNearestStep(timeMillis);
    double start = (double) grid.getStepStartMillis(step);
    double fraction =
        ((double) timeMillis - start) / ((double) grid.getStepStartMillis(step + 1) - start);
    return toBlocks(
        step + Math.clamp(fraction, 0, 0.999), grid.getStepCount(), layout.stepsPerBlock());
  }

  /**
   * Rounds down, so that the integer part is exactly the block of the nearest cell. It is
   * monotonic, so no interval has a negative length.
   */
  private static float toBlocks(double cell, int cellCount, int cellsPerBlock) {
    double maxCell = cellCount - 0.001;
    double blocks = (cell <= 0 ? 0 : cell < maxCell ? cell : maxCell) / cellsPerBlock;
    float rounded = (float) blocks;
    return rounded > blocks ? Math.nextDown(rounded) : rounded;
  }

  private static double getShare(double low, double high, double minimum, double maximum) {
    double part = Math.min(high, maximum) - Math.max(low, minimum);
    double whole = high - low;
    return part >= whole ? 1 : part > 0 ? part / whole : 0;
  }

  /** A counting sort, which keeps a tile's sections of one block together. */
  private int[] sortSections(boolean sortsAlongCurve) {
    int[] starts = new int[blockOfRaster.length + 1];
    for (int block : centerBlocks) {
      if (block >= 0) {
        starts[(sortsAlongCurve ? block : 0) + 1]++;
      }
    }
    for (int block = 1; block < starts.length; block++) {
      starts[block] += starts[block - 1];
    }
    int[] sorted = new int[starts[starts.length - 1]];
    for (int section = 0; section < centerBlocks.length; section++) {
      if (centerBlocks[section] >= 0) {
        sorted[starts[sortsAlongCurve ? centerBlocks[section] : 0]++] = section;
      }
    }
    return sorted;
  }

  private static int[] mapRasterToCurve(BlockLayout layout) {
    int columnCount = layout.getBlockColumnCount();
    int spatialCount = layout.getSpatialBlockCount();
    int[] blocks = new int[layout.getBlockCount()];
    Arrays.setAll(
        blocks,
        index ->
            index < spatialCount
                ? layout.getBlockIndex(0, index / columnCount, index % columnCount)
                : blocks[index - spatialCount] + spatialCount);
    return blocks;
  }
}
