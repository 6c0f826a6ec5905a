package io.kelvin.format;

/** Finds the step of integer keys that are evenly spaced, as whole seconds are in milliseconds. */
final class CommonFactor {
  private CommonFactor() {}

  /**
   * Returns the greatest common divisor of the present keys' differences from {@code base}, modulo
   * 2^32, and writes the differences divided by it to {@code quotients}. Returns 1 instead, and
   * writes nothing, if it is a power of two, which a predictor's shift removes. One must differ.
   */
  static int divideKeys(int[] keys, ValidityBitmap validity, int count, int base, int[] quotients) {
    int factor = 0;
    double reciprocal = 0;
    for (int i = 0; i < count; i++) {
      int difference = keys[i] - base;
      if (Math.rint(difference * reciprocal) * factor != difference
          && (validity.getWord(i) & 1) != 0) {
        factor = computeGcd(factor, difference);
        if (Integer.bitCount(factor) == 1) {
          return 1;
        }
        reciprocal = 1.0 / factor;
      }
    }
    int shift = Integer.numberOfTrailingZeros(factor);
    int inverse = invertOdd(factor >> shift);
    for (int i = 0; i < count; i++) {
      quotients[i] = ((keys[i] - base) >> shift) * inverse;
    }
    return factor;
  }

  private static int computeGcd(int first, int second) {
    return second == 0 ? Math.abs(first) : computeGcd(second, first % second);
  }

  /**
   * Returns the inverse modulo 2^32 by Newton's method, which doubles the correct bits per step.
   */
  private static int invertOdd(int value) {
    int inverse = value;
    while (inverse * value != 1) {
      inverse *= 2 - inverse * value;
    }
    return inverse;
  }
}
