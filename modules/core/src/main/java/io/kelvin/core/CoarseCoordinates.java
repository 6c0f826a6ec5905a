package io.kelvin.core;

import java.util.function.DoubleToIntFunction;

/**
 * The rules under which a coordinate can be replaced by the centre of its quantum, 1/600 or 1/120
 * degree, without changing its cell. Quanta take a seventh of the bytes; see
 * journal/coarse-coordinates.md.
 *
 * <p>The mapping to cells is monotonic, and its rounding errors and edge tolerance stay under 5e-12
 * degree. So if every cell edge is a quantum boundary, only a coordinate within that distance of a
 * boundary can map differently from its quantum's centre. A chunk that has such a coordinate needs
 * its residuals too, unless the coordinate is exactly on the boundary; a grid is checked at all of
 * those.
 */
public final class CoarseCoordinates {
  /** Divisible by 1/0.005, 1/0.025, and the 12, 24, 60 and 120 of arc-minute grids. */
  public static final int QUANTA_PER_DEGREE = 600;

  /** The resolution of tiles of sparse points, whose finer bits would be noise. */
  public static final int SPARSE_QUANTA_PER_DEGREE = 120;

  /** Binary floating point represents a quantum boundary only at multiples of 1/8 degree. */
  public static final int EXACT_BOUNDARIES_PER_DEGREE = 8;

  /** The least distance of a coordinate from a boundary that it is not exactly on. */
  public static final double MARGIN_DEGREES = 1e-11;

  /** The names of the columns, and of their statistics. No variable can have them. */
  public static final String LAT_NAME = "lat/coarse";

  public static final String LON_NAME = "lon/coarse";

  private static final double MAX_EDGE_ERROR_DEGREES = 1e-12;

  private CoarseCoordinates() {}

  /** Returns whether every latitude below 90 has the row of its quantum's centre. */
  public static boolean canMapRows(GeographicMapping grid, int quantaPerDegree) {
    return hasAlignedEdges(
            grid.south(), grid.north() - grid.south(), grid.height(), quantaPerDegree)
        && agreesOnExactBoundaries(-90, 90, grid::findRow, quantaPerDegree);
  }

  /** Returns whether every longitude below 360 has the column of its quantum's centre. */
  public static boolean canMapColumns(GeographicMapping grid, int quantaPerDegree) {
    return hasAlignedEdges(grid.west(), grid.span(), grid.width(), quantaPerDegree)
        && agreesOnExactBoundaries(-180, 360, grid::findColumn, quantaPerDegree);
  }

  private static boolean hasAlignedEdges(
      double origin, double extent, int cellCount, int quantaPerDegree) {
    double originQuanta = Math.rint(origin * quantaPerDegree);
    double cellQuanta = Math.rint(extent * quantaPerDegree / cellCount);
    double originError = Math.abs(origin - originQuanta / quantaPerDegree);
    double extentError = Math.abs(extent - cellQuanta * cellCount / quantaPerDegree);
    return cellQuanta >= 1 && originError + extentError <= MAX_EDGE_ERROR_DEGREES;
  }

  private static boolean agreesOnExactBoundaries(
      int start, int end, DoubleToIntFunction findCell, int quantaPerDegree) {
    for (double boundary = start; boundary < end; boundary += 1.0 / EXACT_BOUNDARIES_PER_DEGREE) {
      if (findCell.applyAsInt(boundary) != findCell.applyAsInt(boundary + 0.5 / quantaPerDegree)) {
        return false;
      }
    }
    return true;
  }
}
