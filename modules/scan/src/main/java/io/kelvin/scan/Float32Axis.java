package io.kelvin.scan;

import org.jspecify.annotations.Nullable;

/**
 * Approximates the column or row of a chunk's float32 coordinates in float32 arithmetic, and tells
 * where that approximation is certain to be exact (journal/cell-mapping.md).
 *
 * <p>{@code (degrees - origin) * scale + bias} lies in one binade, so its bits are the position in
 * fixed point. In units of its last bit, rounding the difference, the scale, the product, the bias,
 * the sum and the float64 definition errs by less than 0.5 + 0.5 + 0.25 + 0.5 + 0.5 + 0.5 < 3. The
 * bias includes 3 units, so the exact position is up to 6 units below the approximation: it is in
 * the same cell unless the fraction is less than 8 units.
 *
 * @param indexOffset turns {@code bits >>> fractionBitCount} into the column or row
 */
record Float32Axis(float origin, float scale, float bias, int fractionBitCount, int indexOffset) {
  private static final int SIGNIFICAND_BIT_COUNT = 23;
  private static final int MAX_ERROR_UNITS = 3;

  /** With more, over 4 readings of a page are uncertain and the exact mapping is as fast. */
  private static final int MAX_INTEGER_BIT_COUNT = 11;

  /** Keeps the rounding error of the float64 definition below 2^-23 cells. */
  private static final double MAX_SCALE = 0x1p19;

  /**
   * Returns null if the approximation is too coarse for the chunk.
   *
   * @param degrees the range of the coordinates, whose ends are float32 values
   * @param minPosition the position of {@code degrees.min()} in cells, as the grid computes it
   * @param scale cells per degree
   */
  static @Nullable Float32Axis create(ValueRange degrees, double minPosition, double scale) {
    double cellCount = (degrees.max() - degrees.min()) * scale + 2;
    int integerBitCount = Math.getExponent(cellCount) + 1;
    if (integerBitCount > MAX_INTEGER_BIT_COUNT || scale > MAX_SCALE) {
      return null;
    }
    int fractionBitCount = SIGNIFICAND_BIT_COUNT - integerBitCount;
    int firstIndex = (int) minPosition;
    float binade = 1 << integerBitCount;
    double bias = binade + (minPosition - firstIndex) + MAX_ERROR_UNITS * Math.ulp(binade);
    return new Float32Axis(
        (float) degrees.min(),
        (float) scale,
        (float) bias,
        fractionBitCount,
        firstIndex - (Float.floatToRawIntBits(binade) >>> fractionBitCount));
  }

  /** Returns the bits of a position that are all clear if its index is uncertain. */
  int getCertaintyMask() {
    return (1 << fractionBitCount) - 8;
  }
}
