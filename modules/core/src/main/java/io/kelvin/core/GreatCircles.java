package io.kelvin.core;

/** Distances on a sphere of the Earth's mean radius, with the same bits on every machine. */
public final class GreatCircles {
  static final double RADIUS_METERS = 6_371_008.8;

  private GreatCircles() {}

  /** Returns the haversine distance between two positions in degrees. */
  public static double computeMeters(
      double latitude, double longitude, double otherLatitude, double otherLongitude) {
    double latitudeSine = StrictMath.sin(StrictMath.toRadians(latitude - otherLatitude) / 2);
    double longitudeSine = StrictMath.sin(StrictMath.toRadians(longitude - otherLongitude) / 2);
    double cosines =
        StrictMath.cos(StrictMath.toRadians(latitude))
            * StrictMath.cos(StrictMath.toRadians(otherLatitude));
    double haversine = latitudeSine * latitudeSine + cosines * (longitudeSine * longitudeSine);
    return 2 * RADIUS_METERS * StrictMath.asin(Math.sqrt(Math.min(haversine, 1)));
  }

  /** Returns an arc that exceeds {@code meters} by more than any rounding error. */
  public static double toMaxDegrees(double meters) {
    return StrictMath.toDegrees(meters / RADIUS_METERS) * (1 + 1e-6) + 1e-9;
  }
}
