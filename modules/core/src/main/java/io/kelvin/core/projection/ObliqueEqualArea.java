package io.kelvin.core.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.Parameter;

/**
 * Lambert's azimuthal equal-area map around a point that is not a pole. A position is a unit vector
 * (east, north, up) at that point of the authalic sphere, scaled by {@code sqrt(2 / (1 + up))}.
 */
final class ObliqueEqualArea implements ForwardProjection {
  /** The least {@code 1 + up}. Nearer the antipode, rounding errors would decide the direction. */
  private static final double MIN_DENOMINATOR = 1e-10;

  private final Polynomial longitudeSine = Polynomial.fitSine(1);
  private final Polynomial longitudeCosine = Polynomial.fitCosine(1);
  private final Polynomial latitudeSine;
  private final Polynomial latitudeCosine;
  private final double originSine;
  private final double originCosine;
  private final double scaleX;
  private final double scaleY;

  ObliqueEqualArea(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    latitudeSine =
        Polynomial.fitLatitude(
            Polynomial.Parity.ODD,
            latitude -> StrictMath.sin(ellipsoid.computeAuthalicLatitude(latitude)));
    latitudeCosine =
        Polynomial.fitLatitude(
            Polynomial.Parity.EVEN,
            latitude -> StrictMath.cos(ellipsoid.computeAuthalicLatitude(latitude)));
    double origin = Math.toRadians(system.getValue(Parameter.ORIGIN_LATITUDE));
    originSine = StrictMath.sin(ellipsoid.computeAuthalicLatitude(origin));
    originCosine = StrictMath.cos(ellipsoid.computeAuthalicLatitude(origin));
    double radius = ellipsoid.computeAuthalicRadius();
    // It makes the scale at the origin equal in all directions.
    double stretch = ellipsoid.computeParallelRadius(origin) / (radius * originCosine);
    scaleX = system.datum().major() * radius * stretch;
    scaleY = system.datum().major() * radius / stretch;
  }

  @Override
  public void project(
      double[] latitudes,
      double[] longitudes,
      int count,
      double[] xs,
      double[] ys,
      double[][] buffers) {
    double[] sines = buffers[0];
    double[] cosines = buffers[1];
    double[] factors = buffers[2];
    latitudeSine.evaluate(latitudes, sines, count);
    latitudeCosine.evaluate(latitudes, cosines, count);
    longitudeSine.evaluate(longitudes, xs, count);
    longitudeCosine.evaluate(longitudes, ys, count);
    for (int index = 0; index < count; index++) {
      double denominator =
          1 + originSine * sines[index] + originCosine * cosines[index] * ys[index];
      // The second term is NaN near the antipode, without a branch that prevents vectorization.
      factors[index] = Math.sqrt(2 / denominator) + 0.0 * Math.sqrt(denominator - MIN_DENOMINATOR);
    }
    for (int index = 0; index < count; index++) {
      double north = originCosine * sines[index] - originSine * cosines[index] * ys[index];
      ys[index] = scaleY * factors[index] * north;
    }
    for (int index = 0; index < count; index++) {
      xs[index] *= scaleX * factors[index] * cosines[index];
    }
  }

  @Override
  public Rectangle computeEnvelope(Interval latitudes, Interval longitudes) {
    Interval sines = computeSines(latitudes);
    Interval cosines = computeCosines(latitudes);
    Interval meridional = cosines.multiply(longitudes.toRadians().cos());
    Interval east = cosines.multiply(longitudes.toRadians().sin());
    Interval north = sines.multiply(originCosine).add(meridional.multiply(-originSine));
    Interval factors =
        computeUp(sines, meridional)
            .mapMonotonic(
                up ->
                    1 + up < MIN_DENOMINATOR ? Double.POSITIVE_INFINITY : Math.sqrt(2 / (1 + up)));
    return new Rectangle(
        east.multiply(scaleX).multiply(factors), north.multiply(scaleY).multiply(factors));
  }

  /** The envelope of a box around the antipode contains the whole map. */
  @Override
  public double computeMinDistance(Interval latitudes, Interval longitudes) {
    Interval meridional = computeCosines(latitudes).multiply(longitudes.toRadians().cos());
    double maxUp = computeUp(computeSines(latitudes), meridional).max();
    return Math.min(scaleX, scaleY) * Math.sqrt(2 * Math.max(0, 1 - maxUp));
  }

  private Interval computeSines(Interval latitudes) {
    return latitudes.mapMonotonic(latitudeSine::evaluate).widen(Interval.POLYNOMIAL_ERROR);
  }

  private Interval computeCosines(Interval latitudes) {
    return latitudes.abs().mapMonotonic(latitudeCosine::evaluate).widen(Interval.POLYNOMIAL_ERROR);
  }

  private Interval computeUp(Interval sines, Interval meridional) {
    return sines.multiply(originSine).add(meridional.multiply(originCosine));
  }

  @Override
  public boolean hasCut() {
    return false;
  }

  @Override
  public double getCost() {
    return 24;
  }
}
