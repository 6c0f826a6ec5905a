package io.kelvin.core.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.CrsFailures;
import io.kelvin.core.crs.Parameter;
import java.util.function.DoubleUnaryOperator;

/**
 * A map whose parallels are concentric arcs, and whose meridians are their radii. A polar azimuthal
 * map is the case of whole circles.
 */
final class ConicProjection implements ForwardProjection {
  /** Below this, the radii are so long that their rounding errors approach a millimetre. */
  private static final double MIN_CONE_CONSTANT = 0.01;

  /** Standard parallels that differ by fewer radians are one tangent parallel. */
  private static final double MIN_PARALLEL_DISTANCE = 1e-10;

  /** The angle on the map per angle of longitude; negative if the apex is in the south. */
  private final double coneConstant;

  /** Has the sign of {@link #coneConstant}. */
  private final LatitudeFunction radius;

  private final double originRadius;
  private final Polynomial sine;
  private final Polynomial cosine;
  private final double cost;

  private ConicProjection(
      CoordinateSystem system, double coneConstant, LatitudeFunction radius, double cost) {
    this.coneConstant = coneConstant;
    this.radius = radius;
    this.cost = cost;
    originRadius = radius.evaluate(system.getValue(Parameter.ORIGIN_LATITUDE));
    if (!(Math.abs(coneConstant) >= MIN_CONE_CONSTANT && Double.isFinite(originRadius))) {
      throw CrsFailures.createUnsupported("the degenerate cone of " + system);
    }
    sine = Polynomial.fitSine(coneConstant);
    cosine = Polynomial.fitCosine(coneConstant);
  }

  static ConicProjection createPolarEqualArea(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    double sign = Math.signum(system.getValue(Parameter.ORIGIN_LATITUDE));
    double diameter = 2 * system.datum().major() * ellipsoid.computeAuthalicRadius();
    Polynomial radius =
        Polynomial.fitLatitude(
            Polynomial.Parity.NONE,
            latitude ->
                diameter
                    * StrictMath.sin(
                        sign * Math.PI / 4 - ellipsoid.computeAuthalicLatitude(latitude) / 2));
    return new ConicProjection(system, sign, radius::evaluate, /* cost= */ 19);
  }

  static ConicProjection createPolarStereographic(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    double pole = system.getValue(Parameter.ORIGIN_LATITUDE);
    double e = ellipsoid.eccentricity();
    double factor =
        2
            * system.datum().major()
            * system.getValue(Parameter.SCALE_FACTOR)
            / Math.sqrt(StrictMath.pow(1 + e, 1 + e) * StrictMath.pow(1 - e, 1 - e));
    LatitudeFunction radius =
        LatitudeFunction.createConformalTangent(ellipsoid, pole, Math.copySign(factor, pole));
    return new ConicProjection(system, Math.signum(pole), radius, /* cost= */ 22);
  }

  static ConicProjection createConformal(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    double coneConstant =
        computeConeConstant(
            system,
            latitude -> StrictMath.log(ellipsoid.computeParallelRadius(latitude)),
            latitude -> StrictMath.log(ellipsoid.computeConformalTangent(latitude)));
    double exponent = Math.abs(coneConstant);
    LatitudeFunction tangent =
        LatitudeFunction.createConformalTangent(ellipsoid, coneConstant < 0 ? -90 : 90, 1);
    double parallel = system.getValue(Parameter.FIRST_PARALLEL);
    double factor =
        system.datum().major()
            * system.getValue(Parameter.SCALE_FACTOR)
            * ellipsoid.computeParallelRadius(Math.toRadians(parallel))
            / (coneConstant * StrictMath.pow(tangent.evaluate(parallel), exponent));
    LatitudeFunction radius =
        (latitudes, radii, count) -> {
          tangent.evaluate(latitudes, radii, count);
          for (int index = 0; index < count; index++) {
            radii[index] = factor * StrictMath.exp(exponent * StrictMath.log(radii[index]));
          }
        };
    return new ConicProjection(system, coneConstant, radius, /* cost= */ 185);
  }

  static ConicProjection createAlbers(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    DoubleUnaryOperator squaredRadius =
        latitude -> StrictMath.pow(ellipsoid.computeParallelRadius(latitude), 2);
    double coneConstant =
        computeConeConstant(
            system, squaredRadius, latitude -> -ellipsoid.computeZoneArea(latitude));
    double parallel = Math.toRadians(system.getValue(Parameter.FIRST_PARALLEL));
    double equatorSquare =
        squaredRadius.applyAsDouble(parallel) + coneConstant * ellipsoid.computeZoneArea(parallel);
    double factor = system.datum().major() / coneConstant;
    Polynomial zoneArea = Polynomial.fitLatitude(Polynomial.Parity.ODD, ellipsoid::computeZoneArea);
    LatitudeFunction radius =
        (latitudes, radii, count) -> {
          zoneArea.evaluate(latitudes, radii, count);
          for (int index = 0; index < count; index++) {
            // With a standard parallel at a pole, rounding can make the difference negative there.
            radii[index] =
                factor * Math.sqrt(Math.abs(equatorSquare - coneConstant * radii[index]));
          }
        };
    return new ConicProjection(system, coneConstant, radius, /* cost= */ 19);
  }

  /** Returns the ratio of two functions' differences between the standard parallels. */
  private static double computeConeConstant(
      CoordinateSystem system, DoubleUnaryOperator numerator, DoubleUnaryOperator denominator) {
    double first = Math.toRadians(system.getValue(Parameter.FIRST_PARALLEL));
    double second = Math.toRadians(system.getValue(Parameter.SECOND_PARALLEL));
    return Math.abs(first - second) < MIN_PARALLEL_DISTANCE
        ? StrictMath.sin(first)
        : (numerator.applyAsDouble(first) - numerator.applyAsDouble(second))
            / (denominator.applyAsDouble(first) - denominator.applyAsDouble(second));
  }

  @Override
  public void project(
      double[] latitudes,
      double[] longitudes,
      int count,
      double[] xs,
      double[] ys,
      double[][] buffers) {
    double[] radii = buffers[0];
    radius.evaluate(latitudes, radii, count);
    sine.evaluate(longitudes, xs, count);
    cosine.evaluate(longitudes, ys, count);
    for (int index = 0; index < count; index++) {
      xs[index] *= radii[index];
      ys[index] = originRadius - radii[index] * ys[index];
    }
  }

  @Override
  public Rectangle computeEnvelope(Interval latitudes, Interval longitudes) {
    Interval radii = latitudes.mapMonotonic(radius::evaluate);
    Interval angles = longitudes.toRadians().multiply(coneConstant);
    return new Rectangle(
        radii.multiply(angles.sin()),
        radii.multiply(angles.cos()).mapMonotonic(distance -> originRadius - distance));
  }

  @Override
  public boolean hasCut() {
    return Math.abs(coneConstant) != 1;
  }

  @Override
  public double getCost() {
    return cost;
  }
}
