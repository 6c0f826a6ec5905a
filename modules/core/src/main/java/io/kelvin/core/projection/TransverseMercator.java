package io.kelvin.core.projection;

import io.kelvin.core.crs.CoordinateSystem;
import io.kelvin.core.crs.Parameter;

/**
 * The transverse Mercator map, by Krüger's series to the sixth order. The map of the conformal
 * sphere gives the complex number {@code z = northing + i * easting}, and that of the ellipsoid is
 * {@code z + sum(alpha[k] * sin(2 * (k + 1) * z))}.
 */
final class TransverseMercator implements ForwardProjection {
  private static final int ORDER = 6;
  private static final double MAX_X_METERS = 1e7;

  /** The series diverges far from the meridian, so eastings are clamped beyond any grid. */
  private static final double MAX_EASTING_TANH = StrictMath.tanh(2);

  /** Gives an angle of up to pi from the tangent of its eighth. */
  private static final Polynomial ARCTANGENT =
      new Polynomial(Polynomial.Parity.ODD, 0.415, value -> 8 * StrictMath.atan(value));

  /** Gives an easting of up to 2 from the hyperbolic tangent of its quarter. */
  private static final Polynomial HYPERBOLIC_ARCTANGENT =
      new Polynomial(Polynomial.Parity.ODD, 0.463, value -> 4 * Ellipsoid.atanh(value));

  private final Polynomial longitudeSine = Polynomial.fitSine(1);
  private final Polynomial longitudeCosine = Polynomial.fitCosine(1);
  private final Polynomial latitudeSine;
  private final Polynomial latitudeCosine;
  private final double[] alpha;
  private final double scaleFactor;
  private final double radius;
  private final double originY;

  TransverseMercator(CoordinateSystem system) {
    Ellipsoid ellipsoid = Ellipsoid.of(system.datum());
    latitudeSine =
        Polynomial.fitLatitude(
            Polynomial.Parity.ODD,
            latitude -> StrictMath.sin(ellipsoid.computeConformalLatitude(latitude)));
    latitudeCosine =
        Polynomial.fitLatitude(
            Polynomial.Parity.EVEN,
            latitude -> StrictMath.cos(ellipsoid.computeConformalLatitude(latitude)));
    alpha = computeCoefficients(ellipsoid.thirdFlattening());
    scaleFactor = system.getValue(Parameter.SCALE_FACTOR);
    double scale = system.datum().major() * scaleFactor;
    radius = scale * ellipsoid.computeRectifyingRadius();
    originY =
        scale
            * ellipsoid.computeMeridianArc(
                Math.toRadians(system.getValue(Parameter.ORIGIN_LATITUDE)));
  }

  private static double[] computeCoefficients(double thirdFlattening) {
    // Row k has the factors of the powers k + 1 to 6 of the third flattening.
    double[][] factors = {
      {1.0 / 2, -2.0 / 3, 5.0 / 16, 41.0 / 180, -127.0 / 288, 7891.0 / 37800},
      {13.0 / 48, -3.0 / 5, 557.0 / 1440, 281.0 / 630, -1983433.0 / 1935360},
      {61.0 / 240, -103.0 / 140, 15061.0 / 26880, 167603.0 / 181440},
      {49561.0 / 161280, -179.0 / 168, 6601661.0 / 7257600},
      {34729.0 / 80640, -3418889.0 / 1995840},
      {212378941.0 / 319334400}
    };
    double[] coefficients = new double[factors.length];
    for (int row = 0; row < factors.length; row++) {
      for (int column = 0; column < factors[row].length; column++) {
        coefficients[row] +=
            factors[row][column] * StrictMath.pow(thirdFlattening, row + column + 1);
      }
    }
    return coefficients;
  }

  @Override
  public void project(
      double[] latitudes,
      double[] longitudes,
      int count,
      double[] xs,
      double[] ys,
      double[][] buffers) {
    // The unit vector: towards the pole, the east, and the central meridian at the equator.
    double[] polar = buffers[0];
    double[] east = buffers[1];
    double[] meridional = buffers[2];
    double[] cosines = buffers[3];
    latitudeSine.evaluate(latitudes, polar, count);
    latitudeCosine.evaluate(latitudes, cosines, count);
    longitudeSine.evaluate(longitudes, east, count);
    longitudeCosine.evaluate(longitudes, meridional, count);
    for (int index = 0; index < count; index++) {
      east[index] =
          Math.max(-MAX_EASTING_TANH, Math.min(east[index] * cosines[index], MAX_EASTING_TANH));
      meridional[index] *= cosines[index];
    }
    computeEastings(east, xs, count);
    computeNorthings(polar, meridional, ys, count);
    ComplexArray sine = new ComplexArray(buffers[4], buffers[5]);
    ComplexArray cosine = new ComplexArray(buffers[6], buffers[7]);
    computeDoubleAngle(polar, east, meridional, sine, cosine, count);
    ComplexArray sum =
        sumSeries(
            cosine,
            new ComplexArray(buffers[0], buffers[1]),
            new ComplexArray(buffers[2], buffers[3]),
            count);
    new ComplexArray(ys, xs).addProduct(sine, sum, count);
    for (int index = 0; index < count; index++) {
      xs[index] *= radius;
      ys[index] = radius * ys[index] - originY;
    }
  }

  /** Computes {@code atanh(east)}. */
  private static void computeEastings(double[] east, double[] xs, int count) {
    for (int index = 0; index < count; index++) {
      double square = east[index] * east[index];
      double half = 1 + Math.sqrt(1 - square);
      xs[index] = east[index] / (half + Math.sqrt(half * half - square));
    }
    HYPERBOLIC_ARCTANGENT.evaluate(xs, xs, count);
  }

  /** Computes {@code atan2(polar, meridional)}. Adding a vector's length to x halves its angle. */
  private static void computeNorthings(
      double[] polar, double[] meridional, double[] ys, int count) {
    for (int index = 0; index < count; index++) {
      double square = polar[index] * polar[index];
      double whole = meridional[index];
      double half = whole + Math.sqrt(whole * whole + square);
      double quarter = half + Math.sqrt(half * half + square);
      ys[index] = polar[index] / (quarter + Math.sqrt(quarter * quarter + square));
    }
    ARCTANGENT.evaluate(ys, ys, count);
  }

  /** Computes {@code sin(2 * z)} and {@code cos(2 * z)} from the unit vector. */
  private static void computeDoubleAngle(
      double[] polar,
      double[] east,
      double[] meridional,
      ComplexArray sine,
      ComplexArray cosine,
      int count) {
    double[] sineReal = sine.real();
    double[] sineImaginary = sine.imaginary();
    double[] cosineReal = cosine.real();
    double[] cosineImaginary = cosine.imaginary();
    for (int index = 0; index < count; index++) {
      // The circular functions of twice the northing, and the hyperbolic ones of twice the easting.
      double factor = 2 / (1 - east[index] * east[index]);
      double sin = factor * polar[index] * meridional[index];
      double cos = 1 - factor * polar[index] * polar[index];
      double sinh = factor * east[index];
      double cosh = factor - 1;
      sineReal[index] = sin * cosh;
      sineImaginary[index] = cos * sinh;
      cosineReal[index] = cos * cosh;
      cosineImaginary[index] = -sin * sinh;
    }
  }

  /**
   * Returns the series over {@code sin(2 * z)}, in one of the buffers, by Clenshaw's recurrence.
   */
  private ComplexArray sumSeries(
      ComplexArray cosine, ComplexArray firstBuffer, ComplexArray secondBuffer, int count) {
    ComplexArray current = firstBuffer;
    ComplexArray previous = secondBuffer;
    current.fill(alpha[ORDER - 1], count);
    previous.fill(0, count);
    for (int term = ORDER - 2; term >= 0; term--) {
      ComplexArray next = previous;
      next.applyRecurrence(cosine, current, alpha[term], count);
      previous = current;
      current = next;
    }
    return current;
  }

  @Override
  public Rectangle computeEnvelope(Interval latitudes, Interval longitudes) {
    Interval eastings =
        latitudes
            .mapMonotonic(latitudeCosine::evaluate)
            .multiply(longitudes.toRadians().sin())
            .mapMonotonic(
                east -> Ellipsoid.atanh(Math.clamp(east, -MAX_EASTING_TANH, MAX_EASTING_TANH)));
    Interval cosines = longitudes.toRadians().cos();
    Interval northings =
        computeNorthingRange(latitudes.min(), cosines)
            .unite(computeNorthingRange(latitudes.max(), cosines));
    // The first term of the series is evaluated; the others, a few metres in a UTM zone, are
    // bounded.
    Interval angles = northings.multiply(2);
    Interval termX = angles.cos().multiply(eastings.multiply(2).mapMonotonic(StrictMath::sinh));
    Interval termY =
        angles.sin().multiply(eastings.abs().multiply(2).mapMonotonic(StrictMath::cosh));
    double growth = StrictMath.exp(2 * eastings.getMaxMagnitude());
    double remainder = 0;
    for (int term = ORDER - 1; term > 0; term--) {
      remainder = (remainder + Math.abs(alpha[term])) * growth;
    }
    remainder *= growth;
    return new Rectangle(
        eastings.add(termX.multiply(alpha[0])).widen(remainder).multiply(radius),
        northings
            .add(termY.multiply(alpha[0]))
            .widen(remainder)
            .mapMonotonic(northing -> radius * northing - originY));
  }

  private Interval computeNorthingRange(double latitude, Interval longitudeCosines) {
    double sine = latitudeSine.evaluate(latitude);
    double cosine = latitudeCosine.evaluate(latitude);
    return longitudeCosines.mapMonotonic(value -> StrictMath.atan2(sine, cosine * value));
  }

  @Override
  public double getMaxX() {
    return MAX_X_METERS * scaleFactor;
  }

  @Override
  public boolean hasCut() {
    return false;
  }

  @Override
  public double getCost() {
    return 70;
  }
}
