package io.kelvin.ingest.footprint;

import io.kelvin.core.Vector3;
import java.util.Arrays;

/**
 * Interpolates corners within some rows of a swath. A corner is the mean of the four readings
 * around it. Where one of them is absent or does not touch, the swath is extrapolated linearly.
 */
final class NeighborCorners {
  /** The corners of a row depend on this many rows on either side. */
  static final int HALO_ROW_COUNT = 2;

  private final Vector3[][] centers;

  /** By row, the {@link Adjacency#findLinks links} between its columns. */
  private final boolean[][] columnLinks;

  /** By column, the links between its rows. */
  private final boolean[][] rowLinks;

  /** {@code centers} is indexed by row and column, and NaN for a reading without a position. */
  NeighborCorners(Vector3[][] centers) {
    this.centers = centers;
    int rowCount = centers.length;
    int columnCount = centers[0].length;
    columnLinks = new boolean[rowCount][];
    Arrays.setAll(
        columnLinks,
        row ->
            Adjacency.findLinks(
                columnCount, column -> centers[row][column].subtract(centers[row][column - 1])));
    rowLinks = new boolean[columnCount][];
    Arrays.setAll(
        rowLinks,
        column ->
            Adjacency.findLinks(
                rowCount, row -> centers[row][column].subtract(centers[row - 1][column])));
  }

  /** Returns the corners; none unless the reading has a neighbour on each axis. */
  Vector3[] computeCorners(int row, int column) {
    if (!(touchesRow(row, column, -1) || touchesRow(row, column, 1))
        || !(touchesColumn(row, column, -1) || touchesColumn(row, column, 1))) {
      return new Vector3[0];
    }
    return new Vector3[] {
      computeCorner(row, column, -1, -1),
      computeCorner(row, column, -1, 1),
      computeCorner(row, column, 1, 1),
      computeCorner(row, column, 1, -1)
    };
  }

  private boolean touchesRow(int row, int column, int direction) {
    return rowLinks[column][direction < 0 ? row : row + 1];
  }

  private boolean touchesColumn(int row, int column, int direction) {
    return columnLinks[row][direction < 0 ? column : column + 1];
  }

  private Vector3 computeCorner(int row, int column, int rowDirection, int columnDirection) {
    boolean hasRow = touchesRow(row, column, rowDirection);
    boolean hasColumn = touchesColumn(row, column, columnDirection);
    int rowStep = hasRow ? rowDirection : -rowDirection;
    int columnStep = hasColumn ? columnDirection : -columnDirection;
    Vector3 center = centers[row][column];
    Vector3 inOtherRow = centers[row + rowStep][column];
    Vector3 inOtherColumn = centers[row][column + columnStep];
    Vector3 diagonal =
        touchesColumn(row + rowStep, column, columnStep)
                || touchesRow(row, column + columnStep, rowStep)
            ? centers[row + rowStep][column + columnStep]
            : inOtherRow.add(inOtherColumn).subtract(center);
    if (!hasRow) {
      inOtherRow = reflectPoint(inOtherRow, center);
      diagonal = reflectPoint(diagonal, inOtherColumn);
    }
    if (!hasColumn) {
      inOtherColumn = reflectPoint(inOtherColumn, center);
      diagonal = reflectPoint(diagonal, inOtherRow);
    }
    // In this grouping, all four readings compute the same bits.
    return center.add(diagonal).add(inOtherRow.add(inOtherColumn)).normalize();
  }

  private static Vector3 reflectPoint(Vector3 point, Vector3 pivot) {
    return pivot.add(pivot).subtract(point);
  }
}
