package io.kelvin.format;

import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.LONGS;
import static jdk.incubator.vector.VectorOperators.GT;
import static jdk.incubator.vector.VectorOperators.MAX;
import static jdk.incubator.vector.VectorOperators.MIN;
import static jdk.incubator.vector.VectorOperators.OR;

import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;

/**
 * Exact statistics of the decoded values of one column chunk.
 *
 * @param min positive infinity if every value is missing
 * @param max negative infinity if every value is missing
 * @param lowestBitExponent the greatest power of 2 that divides every value, at most 1023
 * @param isFloat32 whether float32 represents every value exactly
 */
record ValueStatistics(
    double min, double max, int missingCount, int lowestBitExponent, boolean isFloat32) {

  private static final long MANTISSA_MASK = (1L << 52) - 1;
  private static final long FLOAT64_ONLY_MANTISSA_MASK = (1L << 29) - 1;
  private static final int MIN_FLOAT32_BIT_EXPONENT = -149;

  static ValueStatistics ofMissing(int count) {
    return new ValueStatistics(
        Double.POSITIVE_INFINITY, Double.NEGATIVE_INFINITY, count, Double.MAX_EXPONENT, true);
  }

  /** Measures the first {@code count} values, and overwrites the padding after them. */
  static ValueStatistics measureValues(double[] values, int count) {
    Arrays.fill(values, count, count + DOUBLE_LANES, Double.NaN);
    DoubleVector min = DoubleVector.broadcast(DOUBLES, Double.POSITIVE_INFINITY);
    DoubleVector max = DoubleVector.broadcast(DOUBLES, Double.NEGATIVE_INFINITY);
    int presentCount = 0;
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      DoubleVector value = DoubleVector.fromArray(DOUBLES, values, i);
      min = min.blend(value, value.lt(min));
      max = max.blend(value, max.lt(value));
      presentCount += value.eq(value).trueCount();
    }
    return addPrecision(
        values, count, min.reduceLanes(MIN), max.reduceLanes(MAX), count - presentCount);
  }

  private static ValueStatistics addPrecision(
      double[] values, int count, double min, double max, int missingCount) {
    LongVector leastBit = LongVector.broadcast(LONGS, Double.doubleToRawLongBits(0x1p1023));
    LongVector usedBits = LongVector.zero(LONGS);
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      DoubleVector magnitude = DoubleVector.fromArray(DOUBLES, values, i).abs();
      LongVector bits = magnitude.reinterpretAsLongs();
      LongVector cleared = bits.and(bits.sub(1)).blend(0, bits.and(MANTISSA_MASK).eq(0));
      // Positive values sort as their bits do; zero and NaN have no lowest bit.
      LongVector lowestBit = magnitude.sub(cleared.reinterpretAsDoubles()).reinterpretAsLongs();
      VectorMask<Long> isIgnored = magnitude.compare(GT, 0.0).not().cast(LONGS);
      leastBit = leastBit.min(lowestBit.blend(Long.MAX_VALUE, isIgnored));
      usedBits = usedBits.or(bits.blend(0, isIgnored));
    }
    int exponent = getExactExponent(Double.longBitsToDouble(leastBit.reduceLanes(MIN)));
    boolean isFloat32 =
        (usedBits.reduceLanes(OR) & FLOAT64_ONLY_MANTISSA_MASK) == 0
            && exponent >= MIN_FLOAT32_BIT_EXPONENT
            && Math.max(-min, max) <= Float.MAX_VALUE;
    return new ValueStatistics(min, max, missingCount, exponent, isFloat32);
  }

  /** Returns the base 2 logarithm of a power of 2, which may be subnormal. */
  private static int getExactExponent(double power) {
    return power < Double.MIN_NORMAL
        ? Math.getExponent(power * 0x1p52) - 52
        : Math.getExponent(power);
  }
}
