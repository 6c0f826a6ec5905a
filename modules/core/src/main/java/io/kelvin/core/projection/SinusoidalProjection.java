package io.kelvin.core.projection;

import io.kelvin.core.crs.CoordinateSystem;

/** The map on which every parallel, and the central meridian, has its true length. */
final class SinusoidalProjection implements ForwardProjection {
  private final Polynomial metersPerDegree;
  private final Polynomial northing;

  SinusoidalProjection(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    double major = system.datum().major();
    metersPerDegree =
        Polynomial.fitLatitude(
            Polynomial.Parity.EVEN,
            latitude -> Math.toRadians(major * ellipsoid.computeParallelRadius(latitude)));
    northing =
        Polynomial.fitLatitude(
            Polynomial.Parity.ODD, latitude -> major * ellipsoid.computeMeridianArc(latitude));
  }

  @Override
  public void project(
      double[] latitudes,
      double[] longitudes,
      int count,
      double[] xs,
      double[] ys,
      double[][] buffers) {
    northing.evaluate(latitudes, ys, count);
    metersPerDegree.evaluate(latitudes, xs, count);
    for (int index = 0; index < count; index++) {
      xs[index] *= longitudes[index];
    }
  }

  @Override
  public Rectangle computeEnvelope(Interval latitudes, Interval longitudes) {
    return new Rectangle(
        latitudes.abs().mapMonotonic(metersPerDegree::evaluate).multiply(longitudes),
        latitudes.mapMonotonic(northing::evaluate));
  }

  @Override
  public boolean hasCut() {
    return true;
  }

  @Override
  public double getCost() {
    return 11;
  }
}
