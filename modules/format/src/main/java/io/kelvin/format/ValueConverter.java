package io.kelvin.format;

import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.HALF_INTS;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.Simd.LONGS;
import static jdk.incubator.vector.VectorOperators.F2D;
import static jdk.incubator.vector.VectorOperators.I2D;
import static jdk.incubator.vector.VectorOperators.I2F;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.LSHL;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * The CF unpacking arithmetic, {@code packed * scale + offset}, applied to keys. The addition also
 * turns -0.0 into 0.0.
 */
public record ValueConverter(
    PackedType type, double scale, double offset, boolean isFloat32Arithmetic) {

  public ValueConverter {
    offset = (isFloat32Arithmetic ? (float) offset : offset) + 0.0;
  }

  static ValueConverter forColumn(PackedColumn column) {
    Packing packing = column.packing();
    return new ValueConverter(
        column.type(), packing.scale(), packing.offset(), packing.isFloat32Arithmetic());
  }

  boolean isIdentity() {
    return scale == 1 && offset == 0;
  }

  /** Returns whether every decoded value is a float32. */
  boolean isFloat32() {
    return isFloat32Arithmetic || (isIdentity() && type.allowsFloat32Arithmetic());
  }

  /** Returns whether each key equals its value. */
  public boolean hasIdentityKeys() {
    return isIdentity() && type.isShortInteger();
  }

  /** Returns whether the keys of the values from {@code value} on are a range of int. */
  public boolean canSearchKeys(double value) {
    // The bits of negative floats descend, but all of them precede those of the positive ones.
    return type == PackedType.FLOAT32
        ? isIdentity() && value > 0
        : type.getPlaneCount() == 1 && scale > 0;
  }

  /** Returns the start of the range of {@link #canSearchKeys}, or 2^31 if it is empty. */
  public long findFirstKey(double value) {
    long low = Integer.MIN_VALUE;
    long high = Integer.MAX_VALUE + 1L;
    while (low < high) {
      long middle = (low + high) >> 1;
      boolean isBelow =
          type == PackedType.FLOAT32
              ? middle < 0 || Float.intBitsToFloat((int) middle) < value
              : convertInteger(middle) < value;
      low = isBelow ? middle + 1 : low;
      high = isBelow ? high : middle;
    }
    return low;
  }

  /** Returns the decoded value of one packed integer. */
  double convertInteger(long packed) {
    return isFloat32Arithmetic
        ? (float) packed * (float) scale + (float) offset
        : (double) packed * scale + offset;
  }

  /** Writes the keys' decoded values from {@code start} on; requires {@link #isFloat32}. */
  public void convertKeys(int[] keys, int count, float[] values, int start) {
    float factor = (float) scale;
    float addend = (float) offset;
    if (type == PackedType.FLOAT32) {
      for (int i = 0; i < count; i += INT_LANES) {
        FloatVector packed = IntVector.fromArray(INTS, keys, i).reinterpretAsFloats();
        packed.mul(factor).add(addend).intoArray(values, start + i);
      }
    } else {
      for (int i = 0; i < count; i += INT_LANES) {
        FloatVector packed = (FloatVector) IntVector.fromArray(INTS, keys, i).convert(I2F, 0);
        packed.mul(factor).add(addend).intoArray(values, start + i);
      }
    }
  }

  /** Returns whether one pass turns a single key into its value, as for all common types. */
  boolean convertsOneKey() {
    return type.getPlaneCount() == 1 && (type != PackedType.FLOAT32 || isFloat32());
  }

  /** Writes the keys' decoded values from {@code start} on; requires {@link #convertsOneKey}. */
  public void convertKeys(int[] keys, int count, double[] values, int start) {
    if (type == PackedType.FLOAT32) {
      scaleFloats(keys, count, values, start);
    } else if (isFloat32Arithmetic) {
      scaleIntegers(keys, count, values, start);
    } else {
      widenIntegers(keys, count, scale, offset, values, start);
    }
  }

  /**
   * Converts keys to decoded values.
   *
   * @param highKeys the upper halves, for a type of two planes; otherwise ignored
   */
  void convertKeys(int[] keys, int[] highKeys, int count, double[] values) {
    if (convertsOneKey()) {
      convertKeys(keys, count, values, 0);
    } else if (type == PackedType.FLOAT64) {
      joinDoubleBits(keys, highKeys, count, scale, offset, values);
    } else {
      convertToPacked(keys, highKeys, count, values);
      if (!isIdentity() || type.isFloatingPoint()) {
        scaleDoubles(values, count);
      }
    }
  }

  /** Converts keys to packed values, rounding 64-bit integers to float64. */
  void convertToPacked(int[] keys, int[] highKeys, int count, double[] values) {
    switch (type) {
      case FLOAT32 -> widenFloatBits(keys, count, values);
      case FLOAT64 -> joinDoubleBits(keys, highKeys, count, 1, -0.0, values);
      case INT64 -> joinIntegers(keys, highKeys, false, count, values);
      case UINT32, UINT64 -> joinIntegers(keys, highKeys, true, count, values);
      default -> widenIntegers(keys, count, 1, 0, values, 0);
    }
  }

  private void scaleFloats(int[] keys, int count, double[] values, int start) {
    float factor = (float) scale;
    float addend = (float) offset;
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      FloatVector packed = IntVector.fromArray(INTS, keys, i).reinterpretAsFloats();
      ((DoubleVector) packed.mul(factor).add(addend).convert(F2D, 0)).intoArray(values, start + i);
    }
  }

  private void scaleIntegers(int[] keys, int count, double[] values, int start) {
    float factor = (float) scale;
    float addend = (float) offset;
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      FloatVector packed = (FloatVector) IntVector.fromArray(INTS, keys, i).convert(I2F, 0);
      ((DoubleVector) packed.mul(factor).add(addend).convert(F2D, 0)).intoArray(values, start + i);
    }
  }

  private void scaleDoubles(double[] values, int count) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      DoubleVector.fromArray(DOUBLES, values, i).mul(scale).add(offset).intoArray(values, i);
    }
  }

  private static void widenFloatBits(int[] keys, int count, double[] values) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      FloatVector value = IntVector.fromArray(HALF_INTS, keys, i).reinterpretAsFloats();
      ((DoubleVector) value.convertShape(F2D, DOUBLES, 0)).intoArray(values, i);
    }
  }

  private static void widenIntegers(
      int[] keys, int count, double factor, double addend, double[] values, int start) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      IntVector key = IntVector.fromArray(HALF_INTS, keys, i);
      ((DoubleVector) key.convertShape(I2D, DOUBLES, 0))
          .mul(factor)
          .add(addend)
          .intoArray(values, start + i);
    }
  }

  private static void joinDoubleBits(
      int[] lowKeys, int[] highKeys, int count, double factor, double addend, double[] values) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      LongVector low =
          (LongVector) IntVector.fromArray(HALF_INTS, lowKeys, i).convertShape(I2L, LONGS, 0);
      LongVector high =
          (LongVector) IntVector.fromArray(HALF_INTS, highKeys, i).convertShape(I2L, LONGS, 0);
      high.lanewise(LSHL, 32)
          .or(low.and(0xFFFF_FFFFL))
          .reinterpretAsDoubles()
          .mul(factor)
          .add(addend)
          .intoArray(values, i);
    }
  }

  /** Computes {@code high * 2^32 + low}, in which only the last addition rounds. */
  private static void joinIntegers(
      int[] lowKeys, int[] highKeys, boolean isHighUnsigned, int count, double[] values) {
    double highOffset = isHighUnsigned ? 0x1p32 : 0;
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      DoubleVector low =
          (DoubleVector) IntVector.fromArray(HALF_INTS, lowKeys, i).convertShape(I2D, DOUBLES, 0);
      DoubleVector high =
          (DoubleVector) IntVector.fromArray(HALF_INTS, highKeys, i).convertShape(I2D, DOUBLES, 0);
      high.blend(high.add(highOffset), high.lt(0.0))
          .mul(0x1p32)
          .add(low.blend(low.add(0x1p32), low.lt(0.0)))
          .intoArray(values, i);
    }
  }
}
