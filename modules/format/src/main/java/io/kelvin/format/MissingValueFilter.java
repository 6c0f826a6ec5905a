package io.kelvin.format;

import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static jdk.incubator.vector.VectorOperators.GE;
import static jdk.incubator.vector.VectorOperators.LE;

import java.math.BigInteger;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorMask;
import org.jspecify.annotations.Nullable;

/** Applies a column's missing values and valid ranges. */
final class MissingValueFilter {
  /** The least magnitude at which float64 cannot tell adjacent integers apart. */
  private static final double INEXACT_MAGNITUDE = 0x1p53;

  private final PackedType type;
  private final Packing packing;
  private final double[] missingValues;
  private final double packedMin;
  private final double packedMax;
  private final double unpackedMin;
  private final double unpackedMax;

  private MissingValueFilter(PackedColumn column, double minValue, double maxValue) {
    type = column.type();
    packing = column.packing();
    missingValues = packing.missingValues().stream().mapToDouble(this::toPackedValue).toArray();
    packedMin = Math.max(-Double.MAX_VALUE, getPackedLimit(packing.packedRange().min(), -1));
    packedMax = Math.min(Double.MAX_VALUE, getPackedLimit(packing.packedRange().max(), 1));
    unpackedMin = Math.max(minValue, getLimit(packing.unpackedRange().min(), -1));
    unpackedMax = Math.min(maxValue, getLimit(packing.unpackedRange().max(), 1));
  }

  static MissingValueFilter forVariable(PackedColumn column) {
    return new MissingValueFilter(column, -Double.MAX_VALUE, Double.MAX_VALUE);
  }

  /** Returns the filter of a tile's column, which for a coordinate includes its legal range. */
  static MissingValueFilter forColumn(PackedColumn column, int columnIndex) {
    return new MissingValueFilter(
        column, TileIndex.getLeastValue(columnIndex), TileIndex.getGreatestValue(columnIndex));
  }

  /** Returns whether no packed value in a closed range is missing or outside the packed range. */
  boolean acceptsPackedRange(double min, double max) {
    return min >= packedMin
        && max <= packedMax
        && Arrays.stream(missingValues).noneMatch(value -> value >= min && value <= max);
  }

  boolean acceptsValue(double value) {
    return value >= unpackedMin && value <= unpackedMax;
  }

  /**
   * Sets the missing elements of {@code chunk.values} to NaN.
   *
   * @param packed the packed values; may be {@code chunk.values} itself
   * @return the number of finite values, other than missing values, outside a valid range
   */
  int markMissing(ColumnChunk chunk, double[] packed, int count) {
    double[] values = chunk.values;
    if ((type == PackedType.INT64 || type == PackedType.UINT64)
        && hasLargeMagnitude(chunk.highKeys, count)) {
      return markMissingExactly(chunk, packed, count);
    }
    Arrays.fill(values, count, count + DOUBLE_LANES, Double.NaN);
    for (double missingValue : missingValues) {
      markEqual(packed, missingValue, count, values);
    }
    return markOutOfRange(packed, count, values);
  }

  private static void markEqual(double[] packed, double missingValue, int count, double[] values) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      VectorMask<Double> isMissing = DoubleVector.fromArray(DOUBLES, packed, i).eq(missingValue);
      DoubleVector.fromArray(DOUBLES, values, i).blend(Double.NaN, isMissing).intoArray(values, i);
    }
  }

  private int markOutOfRange(double[] packed, int count, double[] values) {
    int removedCount = 0;
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      DoubleVector packedValue = DoubleVector.fromArray(DOUBLES, packed, i);
      DoubleVector value = DoubleVector.fromArray(DOUBLES, values, i);
      VectorMask<Double> isValid =
          packedValue
              .compare(GE, packedMin)
              .and(packedValue.compare(LE, packedMax))
              .and(value.compare(GE, unpackedMin))
              .and(value.compare(LE, unpackedMax));
      removedCount += value.abs().compare(LE, Double.MAX_VALUE).trueCount() - isValid.trueCount();
      DoubleVector.broadcast(DOUBLES, Double.NaN).blend(value, isValid).intoArray(values, i);
    }
    return removedCount;
  }

  private static boolean hasLargeMagnitude(int[] highKeys, int count) {
    int bits = 0;
    for (int i = 0; i < count; i++) {
      bits |= highKeys[i];
    }
    // Negative values take the exact path too, which is correct for any value.
    return (bits >>> 21) != 0;
  }

  /** The scalar path for 64-bit integers that float64 may not represent. */
  private int markMissingExactly(ColumnChunk chunk, double[] packed, int count) {
    Number min = packing.packedRange().min();
    Number max = packing.packedRange().max();
    int removedCount = 0;
    for (int i = 0; i < count; i++) {
      long bits = (long) chunk.highKeys[i] << 32 | Integer.toUnsignedLong(chunk.keys[i]);
      double value = chunk.values[i];
      boolean isMissing = !Double.isFinite(value);
      for (int m = 0; m < missingValues.length; m++) {
        isMissing |=
            packed[i] == missingValues[m]
                && compareTied(bits, packed[i], packing.missingValues().get(m)) == 0;
      }
      boolean isOutOfRange =
          value < unpackedMin
              || value > unpackedMax
              || packed[i] < packedMin
              || packed[i] > packedMax
              || (min != null && packed[i] == packedMin && compareTied(bits, packed[i], min) < 0)
              || (max != null && packed[i] == packedMax && compareTied(bits, packed[i], max) > 0);
      removedCount += isOutOfRange && !isMissing ? 1 : 0;
      chunk.values[i] = isOutOfRange || isMissing ? Double.NaN : value;
    }
    return removedCount;
  }

  /** Compares an integer with a number that rounds to the same float64. */
  private int compareTied(long bits, double rounded, Number number) {
    if (Math.abs(rounded) < INEXACT_MAGNITUDE) {
      return 0;
    }
    boolean isUnsigned = type == PackedType.UINT64;
    if (number instanceof Long other) {
      return isUnsigned ? Long.compareUnsigned(bits, other) : Long.compare(bits, other);
    }
    // Against a floating-point attribute, the integer is compared after rounding.
    return number instanceof BigInteger other
        ? (isUnsigned ? toUnsigned(bits) : BigInteger.valueOf(bits)).compareTo(other)
        : 0;
  }

  private static BigInteger toUnsigned(long bits) {
    return new BigInteger(Long.toUnsignedString(bits));
  }

  private double toPackedValue(Number number) {
    if (type == PackedType.UINT64 && number instanceof Long bits) {
      return toUnsigned(bits).doubleValue();
    }
    return type == PackedType.FLOAT32 ? number.floatValue() : number.doubleValue();
  }

  private double getPackedLimit(@Nullable Number limit, int sign) {
    return getLimit(limit == null ? null : toPackedValue(limit), sign);
  }

  /** Returns an infinity of the given sign for a limit that is absent or NaN. */
  private static double getLimit(@Nullable Number limit, int sign) {
    return limit == null || Double.isNaN(limit.doubleValue())
        ? sign * Double.POSITIVE_INFINITY
        : limit.doubleValue();
  }
}
