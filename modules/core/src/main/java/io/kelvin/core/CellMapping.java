package io.kelvin.core;

import java.util.List;

/**
 * The mapping from positions on the Earth to the cells of a grid. Immutable and thread-safe; every
 * method gives the same bits on every machine.
 *
 * <p>Cell {@code (row, column)} covers the fractional rows {@code [row, row + 1)} and columns
 * {@code [column, column + 1)}.
 */
public sealed interface CellMapping permits GeographicMapping, ProjectedMapping {
  /** A grid's area in degrees, or in the units of its projection. */
  record Extent(double minX, double minY, double spanX, double maxY) {
    public double getMaxX() {
      return minX + spanX;
    }

    public double getSpanY() {
      return maxY - minY;
    }
  }

  /** Receives a closed rectangle of fractional columns and rows, which may run past the grid. */
  interface RectangleVisitor {
    void visit(double minColumn, double maxColumn, double minRow, double maxRow);
  }

  /** Computes fractional columns and rows. One thread may use it at a time. */
  interface Locator {
    /**
     * Locates the first {@code count} positions, also outside the grid. The result is not finite
     * where the map has no position. If the map has a {@link #getCutLongitude cut}, longitudes are
     * not wrapped: they must lie from the cut to 360 degrees east of it. The four arrays must be
     * distinct.
     */
    void locate(
        double[] latitudes, double[] longitudes, int count, double[] columns, double[] rows);
  }

  int width();

  int height();

  Extent getExtent();

  /** Returns the names of a result's dimensions of rows and of columns. */
  List<String> getDimensionNames();

  /** Returns {@code row * width + column} of a position, or -1 if it is not selected. */
  long findCell(double latitude, double longitude);

  Locator newLocator();

  /** Returns the meridian at which the map is discontinuous, or NaN if there is none. */
  double getCutLongitude();

  /** Returns false only if no position within the bounds is selected. It ignores their times. */
  boolean intersects(Bounds bounds);

  /**
   * Visits rectangles that contain every selected position within the bounds: at least one if they
   * {@link #intersects intersect} the grid, and otherwise none. Their columns ascend, and their
   * rows are equal.
   */
  void forEachRectangle(Bounds bounds, RectangleVisitor visitor);

  /** Returns a rough number of degrees per unit of the extent. */
  double getDegreesPerUnit();
}
