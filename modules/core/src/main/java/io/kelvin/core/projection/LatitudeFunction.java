package io.kelvin.core.projection;

/** A monotonic function of the latitude in degrees. */
interface LatitudeFunction {
  /** The arrays must be distinct. */
  void evaluate(double[] latitudes, double[] outputs, int count);

  default double evaluate(double latitude) {
    double[] output = new double[1];
    evaluate(new double[] {latitude}, output, 1);
    return output[0];
  }

  /**
   * Returns {@code factor} times {@link Ellipsoid#computeConformalTangent}, which is exactly 0 at
   * the latitude {@code pole}, and infinite at the opposite one.
   */
  static LatitudeFunction createConformalTangent(Ellipsoid ellipsoid, double pole, double factor) {
    // Without the zero and the singularity, the function is analytic.
    Polynomial analyticPart =
        new Polynomial(
            Polynomial.Parity.NONE,
            90,
            degrees ->
                factor
                    * ellipsoid.computeConformalTangent(Math.signum(pole) * Math.toRadians(degrees))
                    * (pole + degrees)
                    / (pole - degrees));
    return (latitudes, outputs, count) -> {
      analyticPart.evaluate(latitudes, outputs, count);
      for (int index = 0; index < count; index++) {
        outputs[index] *= Math.abs((pole - latitudes[index]) / (pole + latitudes[index]));
      }
    };
  }
}
