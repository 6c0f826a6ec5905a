package io.kelvin.scan;

/**
 * Element-wise arithmetic. These are plain loops, because C2 vectorizes them, and unlike Vector API
 * code they are also fast before it does.
 */
final class ArithmeticKernels {
  private ArithmeticKernels() {}

  static void scaleAndAdd(
      double[] values, double factor, double addend, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = normalize(values[index] * factor + addend);
    }
  }

  static void addScaled(
      double[] first,
      double firstFactor,
      double[] second,
      double secondFactor,
      double[] output,
      int count) {
    for (int index = 0; index < count; index++) {
      output[index] = normalize(first[index] * firstFactor + second[index] * secondFactor);
    }
  }

  /** Subtracts; an overflow gives an infinity, not a missing value. */
  static void subtractUnchecked(double[] first, double[] second, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = first[index] - second[index];
    }
  }

  static void multiply(double[] first, double[] second, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = normalize(first[index] * second[index]);
    }
  }

  static void divide(double[] first, double[] second, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = normalize(first[index] / second[index]);
    }
  }

  static void divideByConstant(double[] values, double divisor, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = normalize(values[index] / divisor);
    }
  }

  static void min(double[] first, double[] second, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = Math.min(first[index], second[index]);
    }
  }

  static void max(double[] first, double[] second, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = Math.max(first[index], second[index]);
    }
  }

  static void abs(double[] values, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = Math.abs(values[index]);
    }
  }

  static void sqrt(double[] values, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = Math.sqrt(values[index]);
    }
  }

  static void floor(double[] values, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = Math.floor(values[index]);
    }
  }

  static void wrapLongitudes(double[] values, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      output[index] = values[index] - (values[index] >= 180 ? 360.0 : 0.0);
    }
  }

  /** Turns an infinity into NaN and -0.0 into 0.0, without a branch. */
  @SuppressWarnings("IdentityBinaryExpression")
  private static double normalize(double value) {
    return value + (value - value);
  }
}
