package io.kelvin.scan;

/** Bitwise operators on float64 operands, as loops without branches, which C2 can vectorize. */
final class BitwiseKernels {
  private BitwiseKernels() {}

  /** Computes {@code (value >> distance) & mask}, the usual test of a flag. */
  static void extractBits(double[] values, int distance, double mask, double[] output, int count) {
    long maskBits = truncate(mask);
    double zeroOrMissing = mask * 0;
    for (int index = 0; index < count; index++) {
      double value = values[index];
      output[index] = (double) ((truncate(value) >> distance) & maskBits) + value * zeroOrMissing;
    }
  }

  /** Keeps the {@code commonBits} set in both operands and the {@code differingBits} set in one. */
  static void combineBits(
      double[] first,
      double[] second,
      long commonBits,
      long differingBits,
      double[] output,
      int count) {
    for (int index = 0; index < count; index++) {
      long left = truncate(first[index]);
      long right = truncate(second[index]);
      long bits = (left & right & commonBits) | ((left ^ right) & differingBits);
      output[index] = (double) bits + first[index] * 0 * second[index];
    }
  }

  static void shiftRight(double[] first, double[] second, double[] output, int count) {
    for (int index = 0; index < count; index++) {
      long distance = (long) second[index];
      long outOfRangeBits = (distance | (63 - distance)) >> 63;
      long bits = truncate(first[index]) >> (distance | outOfRangeBits);
      output[index] = (double) bits + first[index] * 0 * second[index];
    }
  }

  /** Truncates as {@link io.kelvin.core.Operator} does: a saturated 2^63 - 1 wraps to -2^63. */
  private static long truncate(double value) {
    long saturated = (long) value;
    return saturated + (((saturated + 1) & ~saturated) >>> 63);
  }
}
