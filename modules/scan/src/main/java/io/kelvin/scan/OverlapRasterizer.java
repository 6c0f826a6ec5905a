package io.kelvin.scan;

import io.kelvin.core.BlockLayout;
import java.util.Arrays;

/**
 * Measures the area that a {@link MapPolygon} shares with each cell. Within a row, each side adds
 * the signed area to its right to an array of differences, whose running sum is then the overlap.
 *
 * <p>The differences are integers, whose sums do not round. An overlap therefore has the same bits
 * wherever its block begins.
 */
final class OverlapRasterizer extends Rasterizer {
  /** The area of one column, over the lesser of the polygon's and the row's height. */
  private static final double UNITS_PER_COLUMN = 0x1p52;

  /** A smaller overlap can be a rounding error. */
  private static final long MIN_OVERLAP_UNITS = 1 << 20;

  private static final int LEVEL_CACHE_SIZE = 256;

  private final int[] cachedRows = new int[LEVEL_CACHE_SIZE];
  private final double[] cachedLevels = new double[LEVEL_CACHE_SIZE];

  // The elements of differences that the current row has changed.
  private int minIndex;
  private int maxIndex;

  OverlapRasterizer(BlockLayout layout, MapPolygon polygon, OverlapBatches batches) {
    super(layout, polygon, batches);
    Arrays.fill(cachedRows, -1);
  }

  private double getLevel(int row) {
    int slot = row & (LEVEL_CACHE_SIZE - 1);
    if (cachedRows[slot] != row) {
      cachedRows[slot] = row;
      cachedLevels[slot] = polygon.getLevel(row);
    }
    return cachedLevels[slot];
  }

  @Override
  void addRow(int step, int row) {
    double low = getLevel(row);
    double high = getLevel(row + 1);
    if (high <= low) {
      return;
    }
    double unitArea = Math.min(high - low, polygon.maxLevel - polygon.minLevel) / UNITS_PER_COLUMN;
    double unitsPerLevel = Math.copySign(1 / unitArea, polygon.signedArea);
    minIndex = Integer.MAX_VALUE;
    maxIndex = -1;
    for (int side = 0; side < polygon.starts.count; side++) {
      double startLevel = polygon.starts.y[side];
      double endLevel = polygon.ends.y[side];
      double entryLevel = Math.min(high, Math.max(low, startLevel));
      double exitLevel = Math.min(high, Math.max(low, endLevel));
      if (entryLevel != exitLevel) {
        double startColumn = polygon.starts.x[side];
        double slope = (polygon.ends.x[side] - startColumn) / (endLevel - startLevel);
        double entryColumn = startColumn + (entryLevel - startLevel) * slope;
        double exitColumn = startColumn + (exitLevel - startLevel) * slope;
        addSegment(
            Math.min(entryColumn, exitColumn),
            Math.max(entryColumn, exitColumn),
            (entryLevel - exitLevel) * unitsPerLevel);
      }
    }
    emitRow(
        layout.getCellInBlock(step, row, firstColumn),
        unitArea / (high - low),
        unitArea / Math.abs(polygon.signedArea));
  }

  /** Adds a part of a side that spans the fractional columns from {@code left} to {@code right}. */
  private void addSegment(double left, double right, double height) {
    int first = Math.clamp((long) Math.floor(left), firstColumn, endColumn);
    int end = Math.clamp((long) Math.ceil(right), firstColumn, endColumn);
    long previousArea = 0;
    for (int column = first; column < end; column++) {
      // Of the segment, one part lies left of the cell, and one crosses it.
      double entry = Math.max(left, column);
      double exit = Math.min(right, column + 1);
      double meanWidth = column + 1 - (entry + exit) / 2;
      if (entry > left || exit < right) {
        meanWidth = (entry - left + (exit - entry) * meanWidth) / (right - left);
      }
      long area = (long) (height * meanWidth);
      differences[column - firstColumn] += area - previousArea;
      previousArea = area;
    }
    differences[end - firstColumn] += (long) height - previousArea;
    minIndex = Math.min(minIndex, first - firstColumn);
    maxIndex = Math.max(maxIndex, end - firstColumn);
  }

  private void emitRow(int firstCell, double cellFractionPerUnit, double footprintFractionPerUnit) {
    long overlap = 0;
    for (int index = minIndex; index <= maxIndex; index++) {
      overlap += differences[index];
      differences[index] = 0;
      if (overlap >= MIN_OVERLAP_UNITS && index < maxIndex) {
        batches.addCell(
            firstCell + index,
            (double) overlap * cellFractionPerUnit,
            (double) overlap * footprintFractionPerUnit);
      }
    }
  }
}
