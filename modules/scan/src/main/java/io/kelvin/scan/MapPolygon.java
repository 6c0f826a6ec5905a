package io.kelvin.scan;

import io.kelvin.core.CellMapping;
import io.kelvin.core.GeographicMapping;
import org.jspecify.annotations.Nullable;

/**
 * One footprint in the plane in which its areas are measured: fractional columns by
 * <em>levels</em>. On a geographic grid a level is the sine of the latitude, which makes areas
 * those on a sphere. On a projected grid it is the fractional row.
 */
final class MapPolygon {
  /**
   * A side whose ends are both this near a cell edge, relative to the smaller of the footprint and
   * a cell, is moved onto it. So is one within the error of its coordinates. Otherwise a pixel
   * would leak into the next cell.
   */
  private static final double SNAP_FRACTION = 1.0 / 256;

  /** The first end of each side, and in {@link #ends} its second. */
  final Vertices starts = new Vertices();

  final Vertices ends = new Vertices();

  double minColumn;
  double maxColumn;
  double minRow;
  double maxRow;
  double minLevel;
  double maxLevel;

  /** The columns that the rings span, without the gaps between them. */
  double width;

  /** Positive if the sides run counter-clockwise. Not finite if a vertex has no position. */
  double signedArea;

  // Of the triangles between each side and the mean of its ring's vertices.
  private boolean hasClockwiseTriangle;
  private boolean hasCounterClockwiseTriangle;

  private final @Nullable GeographicMapping geographicMapping;

  private final double snapFraction;

  /** A snapped side can part from a neighbour's, which would leave a cell's centre uncovered. */
  MapPolygon(CellMapping mapping, boolean snapsSides) {
    snapFraction = snapsSides ? SNAP_FRACTION : 0;
    geographicMapping = mapping instanceof GeographicMapping geographic ? geographic : null;
  }

  /** If true, no two winding numbers have opposite signs. True of every convex ring. */
  boolean hasUniformOrientation() {
    return !(hasClockwiseTriangle && hasCounterClockwiseTriangle);
  }

  double getLevel(double row) {
    return geographicMapping == null
        ? row
        : StrictMath.sin(
            StrictMath.toRadians(
                geographicMapping.south() + row / geographicMapping.getRowScale()));
  }

  /**
   * Takes the rings of one footprint.
   *
   * @param cells fractional columns (x) and rows (y), which may be changed
   * @param ringEnds from {@code offset} on, the start of the first ring and then the end of each
   * @param latError the error of the latitudes, as a fraction of their extent
   */
  void setRings(Vertices cells, int[] ringEnds, int offset, double latError, double lonError) {
    int first = ringEnds[offset];
    int last = ringEnds[offset + OutlineTracer.MAX_RING_COUNT];
    width = 0;
    for (int ring = offset; ring < offset + OutlineTracer.MAX_RING_COUNT; ring++) {
      width += getExtent(cells.x, ringEnds[ring], ringEnds[ring + 1]);
    }
    // A projection mixes the two errors.
    boolean isProjected = geographicMapping == null;
    double columnTolerance = computeTolerance(width, isProjected ? latError + lonError : lonError);
    double rowTolerance =
        computeTolerance(
            getExtent(cells.y, first, last), isProjected ? latError + lonError : latError);
    starts.setCount(0);
    ends.setCount(0);
    signedArea = 0;
    hasClockwiseTriangle = false;
    hasCounterClockwiseTriangle = false;
    minColumn = Double.POSITIVE_INFINITY;
    maxColumn = Double.NEGATIVE_INFINITY;
    minRow = Double.POSITIVE_INFINITY;
    maxRow = Double.NEGATIVE_INFINITY;
    minLevel = Double.POSITIVE_INFINITY;
    maxLevel = Double.NEGATIVE_INFINITY;
    for (int ring = offset; ring < offset + OutlineTracer.MAX_RING_COUNT; ring++) {
      if (ringEnds[ring] < ringEnds[ring + 1]) {
        snapSides(cells.x, ringEnds[ring], ringEnds[ring + 1], columnTolerance);
        snapSides(cells.y, ringEnds[ring], ringEnds[ring + 1], rowTolerance);
        addRing(cells, ringEnds[ring], ringEnds[ring + 1]);
        recordOrientations(cells, ringEnds[ring], ringEnds[ring + 1]);
      }
    }
  }

  private double computeTolerance(double extent, double relativeError) {
    double length = Math.min(1, extent);
    return Math.max(
        snapFraction * length,
        Math.min(relativeError * extent, CoordinatePrecision.MAX_FRACTION * length));
  }

  private static double getExtent(double[] values, int start, int end) {
    double min = Double.POSITIVE_INFINITY;
    double max = Double.NEGATIVE_INFINITY;
    for (int index = start; index < end; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    return Math.max(0, max - min);
  }

  private static void snapSides(double[] values, int start, int end, double tolerance) {
    for (int index = start, previous = end - 1; index < end; previous = index++) {
      double edge = Math.rint(values[index]);
      if (Math.abs(values[index] - edge) <= tolerance
          && Math.abs(values[previous] - edge) <= tolerance) {
        values[index] = edge;
        values[previous] = edge;
      }
    }
  }

  /** Also replaces the rows of {@code cells} with their levels. */
  private void addRing(Vertices cells, int start, int end) {
    double origin = cells.x[start];
    double lastLevel = getLevel(cells.y[end - 1]);
    double previousLevel = lastLevel;
    for (int index = start, previous = end - 1; index < end; previous = index++) {
      double column = cells.x[index];
      double level = index == end - 1 ? lastLevel : getLevel(cells.y[index]);
      signedArea +=
          ((cells.x[previous] - origin) + (column - origin)) / 2 * (level - previousLevel);
      // A side along a row bounds no area to its right.
      if (level != previousLevel) {
        starts.addVertex(cells.x[previous], previousLevel);
        ends.addVertex(column, level);
      }
      previousLevel = level;
      minColumn = Math.min(minColumn, column);
      maxColumn = Math.max(maxColumn, column);
      minRow = Math.min(minRow, cells.y[index]);
      maxRow = Math.max(maxRow, cells.y[index]);
      minLevel = Math.min(minLevel, level);
      maxLevel = Math.max(maxLevel, level);
      cells.y[index] = level;
    }
  }

  private void recordOrientations(Vertices ring, int start, int end) {
    double meanColumn = 0;
    double meanLevel = 0;
    for (int index = start; index < end; index++) {
      meanColumn += ring.x[index];
      meanLevel += ring.y[index];
    }
    meanColumn /= end - start;
    meanLevel /= end - start;
    for (int index = start, previous = end - 1; index < end; previous = index++) {
      double crossProduct =
          (ring.x[previous] - meanColumn) * (ring.y[index] - meanLevel)
              - (ring.x[index] - meanColumn) * (ring.y[previous] - meanLevel);
      hasClockwiseTriangle |= crossProduct < 0;
      hasCounterClockwiseTriangle |= crossProduct > 0;
    }
  }
}
