package io.kelvin.core;

/**
 * A closed box and time range that contains a set of readings.
 *
 * <p>Longitudes are compared modulo 360: {@code west} is in [-180, 180) and {@code west <= east <=
 * west + 360}, so a box that crosses the antimeridian has {@code east > 180}.
 */
public record Bounds(
    double west, double south, double east, double north, long minTimeMillis, long maxTimeMillis) {

  public Bounds {
    boolean isValid =
        west >= -180
            && west < 180
            && east >= west
            && east <= west + 360
            && south <= north
            && minTimeMillis <= maxTimeMillis;
    if (!isValid) {
      throw new IllegalArgumentException(
          "invalid bounds: longitude [%s, %s], latitude [%s, %s], time [%d, %d] ms"
              .formatted(west, east, south, north, minTimeMillis, maxTimeMillis));
    }
  }

  /**
   * Returns bounds that contain the longitudes from {@code west} to {@code east}, where {@code west
   * <= east} and {@code west} is in [-540, 540).
   */
  public static Bounds normalize(
      double west,
      double south,
      double east,
      double north,
      long minTimeMillis,
      long maxTimeMillis) {
    if (east - west >= 360) {
      return new Bounds(-180, south, 180, north, minTimeMillis, maxTimeMillis);
    }
    // A shift of west towards zero is exact; that of east may round, so it is rounded up.
    double shift = west < -180 ? 360 : west >= 180 ? -360 : 0;
    double shiftedWest = west + shift;
    double shiftedEast = Math.min(addRoundingUp(east, shift), shiftedWest + 360);
    return new Bounds(shiftedWest, south, shiftedEast, north, minTimeMillis, maxTimeMillis);
  }

  /** Returns bounds that contain every position within {@code degrees} of arc of these. */
  public Bounds widen(double degrees) {
    double newSouth = Math.max(-90, south - degrees);
    double newNorth = Math.min(90, north + degrees);
    // Up to a pole, this polynomial is at most the cosine, and at least 0.95 times it.
    double fraction = Math.max(-newSouth, newNorth) / 90;
    double minCosine = (1 - fraction * fraction) * (1 - 0.25 * fraction * fraction);
    double longitudeMargin = degrees < 180 * minCosine ? degrees / minCosine : 360;
    return normalize(
        west - longitudeMargin,
        newSouth,
        east + longitudeMargin,
        newNorth,
        minTimeMillis,
        maxTimeMillis);
  }

  public boolean contains(Bounds other) {
    return (east - west == 360 || getEastCovering(other) == east)
        && south <= other.south
        && north >= other.north
        && minTimeMillis <= other.minTimeMillis
        && maxTimeMillis >= other.maxTimeMillis;
  }

  /** Returns the narrowest bounds that contain both. */
  public Bounds union(Bounds other) {
    double eastFromThis = getEastCovering(other);
    double eastFromOther = other.getEastCovering(this);
    boolean startsAtThis = eastFromThis - west <= eastFromOther - other.west;
    return normalize(
        startsAtThis ? west : other.west,
        Math.min(south, other.south),
        startsAtThis ? eastFromThis : eastFromOther,
        Math.max(north, other.north),
        Math.min(minTimeMillis, other.minTimeMillis),
        Math.max(maxTimeMillis, other.maxTimeMillis));
  }

  /** Returns the east edge of the arc that starts at {@code west} and covers both boxes. */
  private double getEastCovering(Bounds other) {
    return Math.max(east, other.west >= west ? other.east : addRoundingUp(other.east, 360));
  }

  private static double addRoundingUp(double value, double shift) {
    double sum = value + shift;
    return sum - shift < value ? Math.nextUp(sum) : sum;
  }
}
