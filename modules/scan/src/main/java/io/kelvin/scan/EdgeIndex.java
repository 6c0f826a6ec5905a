package io.kelvin.scan;

import java.util.BitSet;
import java.util.List;

/**
 * The edges of a mask in a grid of cells, for the exact test of one point. Immutable.
 *
 * <p>The test needs only the edges near the point's cell, because {@link #getTerm} of any other
 * edge is constant within the cell.
 */
final class EdgeIndex {
  private static final int MAX_AXIS_LENGTH = 2048;

  /** Bounds the cells, and the entries that the boundaries of each axis add. */
  private static final int MAX_CELL_COUNT = 1 << 16;

  private static final int CELLS_PER_EDGE = 8;

  private final Axis rows;
  private final Axis columns;
  private final int[] cellStarts;

  /** The edges near each cell, cell after cell, and in order of polygon within a cell. */
  private final Edge[] entries;

  /** By entry. Those of a polygon in a cell have the parity of its other edges' terms. */
  private final boolean[] constantTerms;

  /** The cells inside a polygon that has no edge near them. */
  private final BitSet coveredCells = new BitSet();

  /** The box contains the edges with {@link Edge#MARGIN}. */
  EdgeIndex(List<Edge> edges, double west, double south, double east, double north) {
    double edgesPerParallel = 1;
    double edgesPerMeridian = 1;
    for (Edge edge : edges) {
      edgesPerParallel += (edge.northLatitude() - edge.southLatitude()) / (north - south);
      edgesPerMeridian += Math.abs(edge.northLongitude() - edge.southLongitude()) / (east - west);
    }
    int cellCount = Math.min(MAX_CELL_COUNT, CELLS_PER_EDGE * edges.size());
    Axis rowAxis =
        Axis.of(south, north, chooseLength(cellCount, edgesPerParallel, edgesPerMeridian));
    Axis columnAxis =
        Axis.of(west, east, chooseLength(cellCount, edgesPerMeridian, edgesPerParallel));
    // An edge is near many more cells than it cuts if they are smaller than the margin.
    while (countEntries(edges, rowAxis, columnAxis) > 2L * (edges.size() + cellCount)) {
      rowAxis = Axis.of(south, north, Math.ceilDiv(rowAxis.count(), 2));
      columnAxis = Axis.of(west, east, Math.ceilDiv(columnAxis.count(), 2));
    }
    rows = rowAxis;
    columns = columnAxis;
    cellStarts = new int[rows.count() * columns.count() + 1];
    entries = sortByCell(edges);
    constantTerms = new boolean[entries.length];
    for (int row = 0; row < rows.count(); row++) {
      computeConstantTerms(row);
    }
  }

  /**
   * Returns whether a ray to the east, from a point in the box, crosses an odd number of the edges
   * of some polygon.
   */
  boolean containsPoint(double latitude, double longitude) {
    int column = columns.getIndex(longitude);
    int cell = rows.getIndex(latitude) * columns.count() + column;
    double meridian = columns.getValue(column + 0.5);
    int polygon = -1;
    boolean isInside = coveredCells.get(cell);
    for (int entry = cellStarts[cell]; entry < cellStarts[cell + 1]; entry++) {
      Edge edge = entries[entry];
      if (isInside && edge.polygon() != polygon) {
        return true;
      }
      polygon = edge.polygon();
      isInside ^= constantTerms[entry] ^ getTerm(edge, latitude, longitude, meridian);
    }
    return isInside;
  }

  /**
   * Returns the parity of the ray's crossing of the edge, and of the edge's ends that are south of
   * the point and east of {@code meridian}. The ends cancel in a ring, where each occurs twice.
   */
  private static boolean getTerm(Edge edge, double latitude, double longitude, double meridian) {
    return (edge.spansLatitude(latitude) && longitude < edge.getCrossingLongitude(latitude))
        ^ (edge.southLatitude() <= latitude && edge.southLongitude() > meridian)
        ^ (edge.northLatitude() <= latitude && edge.northLongitude() > meridian);
  }

  /** An axis gets few intervals if each of its boundaries cuts many edges. */
  private static int chooseLength(int cellCount, double cutCount, double otherAxisCutCount) {
    double balancedLength = Math.sqrt(cellCount * otherAxisCutCount / cutCount);
    return Math.clamp((long) Math.min(balancedLength, cellCount / cutCount), 1, MAX_AXIS_LENGTH);
  }

  private static long countEntries(List<Edge> edges, Axis rows, Axis columns) {
    long[] entryCount = {0};
    for (Edge edge : edges) {
      edge.visitNearCells(rows, columns, (start, end) -> entryCount[0] += end - start);
    }
    return entryCount[0];
  }

  /** Fills {@link #cellStarts}, and returns the entries. */
  private Edge[] sortByCell(List<Edge> edges) {
    for (Edge edge : edges) {
      edge.visitNearCells(
          rows,
          columns,
          (start, end) -> {
            for (int cell = start; cell < end; cell++) {
              cellStarts[cell]++;
            }
          });
    }
    for (int cell = 1; cell < cellStarts.length; cell++) {
      cellStarts[cell] += cellStarts[cell - 1];
    }
    Edge[] sorted = new Edge[cellStarts[cellStarts.length - 1]];
    for (Edge edge : edges.reversed()) {
      edge.visitNearCells(
          rows,
          columns,
          (start, end) -> {
            for (int cell = start; cell < end; cell++) {
              sorted[--cellStarts[cell]] = edge;
            }
          });
    }
    return sorted;
  }

  /** Follows the row's central parallel from the east, keeping the polygons that it is in. */
  private void computeConstantTerms(int row) {
    double latitude = rows.getValue(row + 0.5);
    BitSet polygons = new BitSet();
    for (int column = columns.count() - 1; column >= 0; column--) {
      int cell = row * columns.count() + column;
      double meridian = columns.getValue(column + 0.5);
      crossHalfCell(row, column, /* isEastHalf= */ true, polygons);
      int coveringCount = polygons.cardinality();
      int polygon = -1;
      for (int entry = cellStarts[cell]; entry < cellStarts[cell + 1]; entry++) {
        Edge edge = entries[entry];
        boolean addsParity = edge.polygon() != polygon && polygons.get(edge.polygon());
        polygon = edge.polygon();
        coveringCount -= addsParity ? 1 : 0;
        constantTerms[entry] = addsParity ^ getTerm(edge, latitude, meridian, meridian);
      }
      coveredCells.set(cell, coveringCount > 0);
      crossHalfCell(row, column, /* isEastHalf= */ false, polygons);
    }
  }

  private void crossHalfCell(int row, int column, boolean isEastHalf, BitSet polygons) {
    int cell = row * columns.count() + column;
    double latitude = rows.getValue(row + 0.5);
    double meridian = columns.getValue(column + 0.5);
    for (int entry = cellStarts[cell]; entry < cellStarts[cell + 1]; entry++) {
      Edge edge = entries[entry];
      if (edge.spansLatitude(latitude)) {
        double crossing = edge.getCrossingLongitude(latitude);
        if (columns.getIndex(crossing) == column && (meridian < crossing) == isEastHalf) {
          polygons.flip(edge.polygon());
        }
      }
    }
  }
}
