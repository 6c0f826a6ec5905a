package io.kelvin.scan;

import io.kelvin.core.Mask;
import java.util.ArrayList;
import java.util.List;

/**
 * An edge of a mask's polygon number {@code polygon}, with {@code southLatitude <= northLatitude}.
 */
record Edge(
    int polygon,
    double southLongitude,
    double southLatitude,
    double northLongitude,
    double northLatitude) {

  /** Exceeds the rounding error of the exact test and of an {@link Axis}, in degrees. */
  static final double MARGIN = 1e-9;

  /** Receives the cells from {@code start} to before {@code end}, numbered row by row. */
  @FunctionalInterface
  interface CellVisitor {
    void visitCells(int start, int end);
  }

  /** Returns the edges in order of polygon. */
  static List<Edge> listEdges(Mask mask) {
    List<Edge> edges = new ArrayList<>();
    for (int polygon = 0; polygon < mask.polygons().size(); polygon++) {
      for (double[] ring : mask.polygons().get(polygon).rings()) {
        for (int start = 0; start + 2 < ring.length; start += 2) {
          int south = ring[start + 1] <= ring[start + 3] ? start : start + 2;
          int north = 2 * start + 2 - south;
          edges.add(new Edge(polygon, ring[south], ring[south + 1], ring[north], ring[north + 1]));
        }
      }
    }
    return edges;
  }

  boolean spansLatitude(double latitude) {
    return latitude >= southLatitude && latitude < northLatitude;
  }

  double getCrossingLongitude(double latitude) {
    return Mask.getCrossingLongitude(
        southLongitude, southLatitude, northLongitude, northLatitude, latitude);
  }

  /** Visits every cell that is within {@link #MARGIN} of the edge. */
  void visitNearCells(Axis rows, Axis columns, CellVisitor visitor) {
    boolean isHorizontal = southLatitude == northLatitude;
    int lastRow = rows.getIndex(northLatitude + MARGIN);
    for (int row = rows.getIndex(southLatitude - MARGIN); row <= lastRow; row++) {
      double start =
          isHorizontal ? southLongitude : getNearestCrossing(rows.getValue(row) - MARGIN);
      double end =
          isHorizontal ? northLongitude : getNearestCrossing(rows.getValue(row + 1) + MARGIN);
      visitor.visitCells(
          row * columns.count() + columns.getIndex(Math.min(start, end) - MARGIN),
          row * columns.count() + columns.getIndex(Math.max(start, end) + MARGIN) + 1);
    }
  }

  private double getNearestCrossing(double latitude) {
    return getCrossingLongitude(Math.clamp(latitude, southLatitude, northLatitude));
  }
}
