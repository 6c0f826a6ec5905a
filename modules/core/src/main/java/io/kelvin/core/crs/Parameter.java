package io.kelvin.core.crs;

/** A parameter of a projection. Angles are in degrees, and lengths in metres. */
public enum Parameter {
  ORIGIN_LATITUDE(1e-5),
  ORIGIN_LONGITUDE(2e-5),
  /** The first standard parallel of a cone, or the latitude of true scale. */
  FIRST_PARALLEL(1e-5),
  SECOND_PARALLEL(1e-5),
  SCALE_FACTOR(1e-6),
  FALSE_EASTING(1),
  FALSE_NORTHING(1),
  SATELLITE_HEIGHT(4);

  /** Allows for a value that one source stores as float32. */
  private final double tolerance;

  Parameter(double tolerance) {
    this.tolerance = tolerance;
  }

  public boolean isAngle() {
    return !isOffset() && this != SCALE_FACTOR && this != SATELLITE_HEIGHT;
  }

  public boolean isOffset() {
    return this == FALSE_EASTING || this == FALSE_NORTHING;
  }

  public boolean areEqual(double first, double second) {
    double difference = first - second;
    return Math.abs(isAngle() ? Math.IEEEremainder(difference, 360) : difference) <= tolerance;
  }
}
