package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;

import io.kelvin.core.Mask;
import java.util.ArrayList;
import java.util.List;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/** An edge of polygon number {@code polygon}, with {@code southLatitude <= northLatitude}. */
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

  /** Returns the edge between the two vertices whose coordinates start at {@code ring[start]}. */
  static Edge create(int polygon, double[] ring, int start) {
    int south = ring[start + 1] <= ring[start + 3] ? start : start + 2;
    int north = 2 * start + 2 - south;
    return new Edge(polygon, ring[south], ring[south + 1], ring[north], ring[north + 1]);
  }

  /** Returns the edges in order of polygon. */
  static List<Edge> listEdges(Mask mask) {
    List<Edge> edges = new ArrayList<>();
    for (int polygon = 0; polygon < mask.polygons().size(); polygon++) {
      for (double[] ring : mask.polygons().get(polygon).rings()) {
        for (int start = 0; start + 2 < ring.length; start += 2) {
          edges.add(create(polygon, ring, start));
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

  /**
   * Returns the parity of the ray's crossing of the edge, and of the edge's ends that are south of
   * the point and east of {@code meridian}. The ends cancel in a ring, where each occurs twice.
   */
  boolean getTerm(double latitude, double longitude, double meridian) {
    return (spansLatitude(latitude) && longitude < getCrossingLongitude(latitude))
        ^ (southLatitude <= latitude && southLongitude > meridian)
        ^ (northLatitude <= latitude && northLongitude > meridian);
  }

  /**
   * Returns a bit per lane with {@link #getTerm} of one vector of readings from {@code start}, at
   * their longitudes less {@code shift}.
   */
  long getTerms(double[] latitudes, double[] longitudes, int start, double shift, double meridian) {
    DoubleVector latitude =
        DoubleVector.fromArray(DOUBLES, latitudes, start).min(MaskIndex.MAX_LATITUDE);
    long pastSouth = latitude.compare(VectorOperators.GE, southLatitude).toLong();
    long pastNorth = latitude.compare(VectorOperators.GE, northLatitude).toLong();
    DoubleVector crossing =
        latitude
            .sub(southLatitude)
            .div(northLatitude - southLatitude)
            .mul(northLongitude - southLongitude)
            .add(southLongitude);
    long isWest =
        DoubleVector.fromArray(DOUBLES, longitudes, start).sub(shift).lt(crossing).toLong();
    return (pastSouth & ~pastNorth & isWest)
        ^ (southLongitude > meridian ? pastSouth : 0)
        ^ (northLongitude > meridian ? pastNorth : 0);
  }

  /** Returns whether the edge crosses a parallel within one half of a cell of {@code columns}. */
  boolean crossesHalfCell(double latitude, Axis columns, int column, boolean isEastHalf) {
    if (!spansLatitude(latitude)) {
      return false;
    }
    double crossing = getCrossingLongitude(latitude);
    return columns.getIndex(crossing) == column
        && (columns.getValue(column + 0.5) < crossing) == isEastHalf;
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
