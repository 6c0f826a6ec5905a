package io.kelvin.format;

/**
 * The bits of a chunk's integers, in two's complement. They decide tests of flags, which the least
 * and greatest value rarely do.
 *
 * @param commonBits set in every value
 * @param possibleBits clear in every value if clear here
 */
public record BitSummary(int commonBits, int possibleBits) {
  public static final BitSummary UNKNOWN = new BitSummary(0, -1);

  /** Returns UNKNOWN unless the column has unscaled integers that fit in an int, and a value. */
  static BitSummary measureValues(ValueConverter converter, double[] values, int count) {
    if (!converter.isIdentity()
        || !(converter.type().isShortInteger() || converter.type() == PackedType.INT32)) {
      return UNKNOWN;
    }
    int setBits = 0;
    int clearBits = 0;
    for (int i = 0; i < count; i++) {
      // NaN converts to 0, and -1 - x is the complement of x.
      setBits |= (int) values[i];
      clearBits |= (int) (-1 - values[i]);
    }
    return (setBits | clearBits) == 0 ? UNKNOWN : new BitSummary(~clearBits, setBits);
  }
}
