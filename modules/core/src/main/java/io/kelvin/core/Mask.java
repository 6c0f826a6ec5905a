package io.kelvin.core;

import java.util.List;

/**
 * The union of polygons that a query restricts its readings to.
 *
 * <p>Edges are straight in longitude and latitude. A point is in a polygon if a ray from it to the
 * east crosses an odd number of the polygon's edges; see {@link #getCrossingLongitude}.
 */
public record Mask(List<Polygon> polygons) {
  /**
   * An exterior ring and its holes, with their bounding box.
   *
   * @param rings each holds alternating longitudes and latitudes, and ends with its first vertex
   */
  public record Polygon(
      List<double[]> rings, double west, double south, double east, double north) {}

  /**
   * Returns where an edge crosses {@code latitude}, for {@code southLatitude <= latitude <
   * northLatitude}. The ray of a point crosses the edge if the point's longitude is less than this.
   */
  public static double getCrossingLongitude(
      double southLongitude,
      double southLatitude,
      double northLongitude,
      double northLatitude,
      double latitude) {
    double fraction = (latitude - southLatitude) / (northLatitude - southLatitude);
    return southLongitude + fraction * (northLongitude - southLongitude);
  }

  /** Returns false only if no point within the bounds is in the mask. */
  public boolean intersects(Bounds bounds) {
    for (Polygon polygon : polygons) {
      if (bounds.north() < polygon.south() || bounds.south() > polygon.north()) {
        continue;
      }
      for (int shift = -720; shift <= 360; shift += 360) {
        if (bounds.east() + shift + GeographicMapping.LONGITUDE_MARGIN >= polygon.west()
            && bounds.west() + shift - GeographicMapping.LONGITUDE_MARGIN <= polygon.east()) {
          return true;
        }
      }
    }
    return false;
  }
}
