package io.kelvin.core.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.Parameter;

/** A map whose x is proportional to the longitude, and whose y depends on the latitude alone. */
final class CylindricalProjection implements ForwardProjection {
  private final double metersPerDegree;
  private final LatitudeFunction northing;
  private final double cost;

  private CylindricalProjection(CoordinateSystem system, LatitudeFunction northing, double cost) {
    metersPerDegree = Math.toRadians(getRadius(system));
    this.northing = northing;
    this.cost = cost;
  }

  private static double getRadius(CoordinateSystem system) {
    return system.datum().major() * system.getValue(Parameter.SCALE_FACTOR);
  }

  static CylindricalProjection createEqualArea(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    double factor = system.datum().major() / (2 * system.getValue(Parameter.SCALE_FACTOR));
    Polynomial northing =
        Polynomial.fitLatitude(
            Polynomial.Parity.ODD, latitude -> factor * ellipsoid.computeZoneArea(latitude));
    return new CylindricalProjection(system, northing::evaluate, /* cost= */ 9);
  }

  static CylindricalProjection createMercator(CoordinateSystem system) {
    LatitudeFunction tangent =
        LatitudeFunction.createConformalTangent(Ellipsoid.of(system.datum()), 90, 1);
    double radius = getRadius(system);
    LatitudeFunction northing =
        (latitudes, ys, count) -> {
          tangent.evaluate(latitudes, ys, count);
          for (int index = 0; index < count; index++) {
            ys[index] = -radius * StrictMath.log(ys[index]);
          }
        };
    return new CylindricalProjection(system, northing, /* cost= */ 55);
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
    for (int index = 0; index < count; index++) {
      xs[index] = metersPerDegree * longitudes[index];
    }
  }

  @Override
  public Rectangle computeEnvelope(Interval latitudes, Interval longitudes) {
    return new Rectangle(
        longitudes.multiply(metersPerDegree), latitudes.mapMonotonic(northing::evaluate));
  }

  @Override
  public boolean hasCut() {
    return true;
  }

  @Override
  public double getCost() {
    return cost;
  }
}
