package io.kelvin.core.projection;

import io.kelvin.core.crs.Datum;

/**
 * Functions of the latitude, in radians, on an ellipsoid whose semi-major axis is 1. The letters
 * are those of Snyder's Map Projections: A Working Manual.
 */
record Ellipsoid(double eccentricity, double thirdFlattening) {
  static Ellipsoid of(Datum datum) {
    double difference = datum.major() - datum.minor();
    double sum = datum.major() + datum.minor();
    return new Ellipsoid(Math.sqrt(difference * sum) / datum.major(), difference / sum);
  }

  /** Returns m. */
  double computeParallelRadius(double latitude) {
    double product = eccentricity * StrictMath.sin(latitude);
    return StrictMath.cos(latitude) / Math.sqrt(1 - product * product);
  }

  /** Returns q: the area between the equator and the latitude, over pi. */
  double computeZoneArea(double latitude) {
    double sine = StrictMath.sin(latitude);
    double product = eccentricity * sine;
    return eccentricity == 0
        ? 2 * sine
        : (1 - eccentricity * eccentricity)
            * (sine / (1 - product * product) + atanh(product) / eccentricity);
  }

  /** Returns the latitude on a sphere of equal area. */
  double computeAuthalicLatitude(double latitude) {
    // The area of the polar cap, in a form that has no cancellation near the pole.
    double sine = StrictMath.sin(Math.abs(latitude));
    double versine = StrictMath.pow(StrictMath.cos(latitude), 2) / (1 + sine);
    double square = eccentricity * eccentricity;
    double capArea =
        eccentricity == 0
            ? 2 * versine
            : versine * (1 + square * sine) / (1 - square * sine * sine)
                + (1 - square) * atanh(eccentricity * versine / (1 - square * sine)) / eccentricity;
    double zoneArea = computeZoneArea(latitude);
    return StrictMath.atan2(zoneArea, Math.sqrt(capArea * (capArea + 2 * Math.abs(zoneArea))));
  }

  double computeAuthalicRadius() {
    return Math.sqrt(computeZoneArea(Math.PI / 2) / 2);
  }

  /** Returns t: the tangent of half the conformal colatitude. */
  double computeConformalTangent(double latitude) {
    return StrictMath.tan(Math.PI / 4 - latitude / 2)
        * StrictMath.exp(eccentricity * atanh(eccentricity * StrictMath.sin(latitude)));
  }

  double computeConformalLatitude(double latitude) {
    return Math.PI / 2 - 2 * StrictMath.atan(computeConformalTangent(latitude));
  }

  /** Returns the radius of a circle that is as long as the meridian ellipse. */
  double computeRectifyingRadius() {
    double square = thirdFlattening * thirdFlattening;
    return (1 + square * (1.0 / 4 + square * (1.0 / 64 + square / 256))) / (1 + thirdFlattening);
  }

  /** Returns the distance from the equator, by Helmert's series. */
  double computeMeridianArc(double latitude) {
    double n = thirdFlattening;
    double square = n * n;
    double periodicPart =
        -1.5 * n * (1 - square / 8) * StrictMath.sin(2 * latitude)
            + 15.0 / 16 * square * (1 - square / 4) * StrictMath.sin(4 * latitude)
            - 35.0 / 48 * square * n * StrictMath.sin(6 * latitude)
            + 315.0 / 512 * square * square * StrictMath.sin(8 * latitude);
    return computeRectifyingRadius() * latitude + periodicPart / (1 + n);
  }

  static double atanh(double value) {
    return StrictMath.log1p(2 * value / (1 - value)) / 2;
  }
}
