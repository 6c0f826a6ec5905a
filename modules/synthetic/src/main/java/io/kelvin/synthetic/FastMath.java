package io.kelvin.synthetic;

/** Approximate functions that are fast, and give the same bits on every platform. */
final class FastMath {
  private static final int SINE_STEPS = 4096;
  private static final int ARCTANGENT_STEPS = 1024;
  private static final float[] SINES = new float[SINE_STEPS];
  private static final double[] ARCTANGENTS = new double[ARCTANGENT_STEPS + 2];

  static {
    for (int i = 0; i < SINES.length; i++) {
      SINES[i] = (float) StrictMath.sin(2 * Math.PI * i / SINE_STEPS);
    }
    for (int i = 0; i < ARCTANGENTS.length; i++) {
      ARCTANGENTS[i] = Math.toDegrees(StrictMath.atan((double) i / ARCTANGENT_STEPS));
    }
  }

  private FastMath() {}

  /** Converts degrees to a phase: a fraction of a turn in 32 bits, so that overflow wraps it. */
  static int toPhase(double degrees) {
    return (int) (long) (degrees * (0x1p32 / 360));
  }

  /** Returns the sine of a phase, to within 0.002. */
  static float sin(int phase) {
    return SINES[phase >>> 20];
  }

  static float cos(int phase) {
    return sin(phase + (1 << 30));
  }

  /** Returns the angle of (x, y) in degrees, to within 0.00001. */
  static double atan2(double y, double x) {
    double absX = Math.abs(x);
    double absY = Math.abs(y);
    boolean isSteep = absY > absX;
    double position =
        (isSteep ? absX / absY : absY / (absX + Double.MIN_NORMAL)) * ARCTANGENT_STEPS;
    int step = (int) position;
    double angle =
        ARCTANGENTS[step] + (ARCTANGENTS[step + 1] - ARCTANGENTS[step]) * (position - step);
    angle = isSteep ? 90 - angle : angle;
    angle = x < 0 ? 180 - angle : angle;
    return y < 0 ? -angle : angle;
  }

  /** Returns 2 to the power of a value in (-100, 100), to within 0.4%. */
  static float exp2(float exponent) {
    int whole = (int) (exponent + 100) - 100;
    float fraction = exponent - whole;
    return Float.intBitsToFloat((whole + 127) << 23) * (1 + fraction * (0.66f + 0.34f * fraction));
  }
}
