package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.FLOATS;
import static io.kelvin.aggregate.Species.HALF_FLOATS;
import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;
import static io.kelvin.aggregate.Species.LONGS;

import io.kelvin.core.Batch;
import io.kelvin.core.DataType;
import java.nio.ByteBuffer;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;
import org.jspecify.annotations.Nullable;

/**
 * Maps an input to signed integer keys with the same order, 32 bits wide if it is float32.
 *
 * <p>The key is the bit pattern of the magnitude, with the sign of the value, so -0.0 and 0.0 have
 * the same key. A missing value has the lowest integer.
 *
 * @param isNonNegative whether no value is below 0
 * @param isNegated whether the order is reversed, so that the greatest key is the least value
 */
record KeyField(int input, boolean isFloat32, boolean isNonNegative, boolean isNegated) {
  private static final int INFINITE_INT_KEY = Float.floatToRawIntBits(Float.POSITIVE_INFINITY);
  private static final long INFINITE_LONG_KEY =
      Double.doubleToRawLongBits(Double.POSITIVE_INFINITY);
  private static final int FLOAT_NAN_BITS = Float.floatToRawIntBits(Float.NaN);
  private static final long DOUBLE_NAN_BITS = Double.doubleToRawLongBits(Double.NaN);

  DataType getDataType() {
    return isFloat32 ? DataType.FLOAT32 : DataType.FLOAT64;
  }

  /** Writes the key of each reading of a float32 field. */
  void encodeIntKeys(Batch batch, int[] keys) {
    encodeIntKeys(batch, null, batch.count, keys);
  }

  /** Writes the keys of the readings {@code rows[0, length)}, or of all if {@code rows} is null. */
  void encodeIntKeys(Batch batch, int @Nullable [] rows, int length, int[] keys) {
    float[] values = batch.getFloats(input);
    if (values == null) {
      values = Workspace.getForCurrentThread().floats;
      narrowValues(gatherValues(batch.getValues(input), rows, length), length, values);
    } else if (rows != null) {
      values = gatherValues(values, rows, length);
    }
    if (isNonNegative && !batch.mayBeMissing(input)) {
      encodeMagnitudes(values, length, isNegated ? -1 : 0, keys);
    } else {
      encodeFloats(values, length, isNegated ? -1 : 0, keys);
    }
  }

  private static float[] gatherValues(float[] values, int[] rows, int length) {
    float[] target = Workspace.getForCurrentThread().floats;
    for (int index = 0; index < length; index++) {
      target[index] = values[rows[index]];
    }
    return target;
  }

  private static double[] gatherValues(double[] values, int @Nullable [] rows, int length) {
    if (rows == null) {
      return values;
    }
    double[] target = Workspace.getForCurrentThread().doubles;
    for (int index = 0; index < length; index++) {
      target[index] = values[rows[index]];
    }
    return target;
  }

  private static void encodeMagnitudes(float[] values, int length, int sign, int[] keys) {
    for (int index = 0; index < length; index += INT_LANES) {
      FloatVector.fromArray(FLOATS, values, index)
          .reinterpretAsInts()
          .lanewise(VectorOperators.XOR, sign)
          .sub(sign)
          .intoArray(keys, index);
    }
  }

  private static void narrowValues(double[] values, int length, float[] target) {
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      ((FloatVector) vector.convertShape(VectorOperators.D2F, HALF_FLOATS, 0))
          .intoArray(target, index);
    }
  }

  private static void encodeFloats(float[] values, int length, int signFlip, int[] keys) {
    for (int index = 0; index < length; index += INT_LANES) {
      IntVector bits = FloatVector.fromArray(FLOATS, values, index).reinterpretAsInts();
      IntVector magnitude = bits.and(Integer.MAX_VALUE);
      IntVector sign =
          bits.lanewise(VectorOperators.ASHR, Integer.SIZE - 1)
              .lanewise(VectorOperators.XOR, signFlip);
      magnitude
          .lanewise(VectorOperators.XOR, sign)
          .sub(sign)
          .blend(Integer.MIN_VALUE, magnitude.compare(VectorOperators.GT, INFINITE_INT_KEY))
          .intoArray(keys, index);
    }
  }

  /** Writes the key of each reading of a float64 field. */
  void encodeLongKeys(Batch batch, long[] keys) {
    encodeLongKeys(batch, null, batch.count, keys);
  }

  void encodeLongKeys(Batch batch, int @Nullable [] rows, int length, long[] keys) {
    encodeDoubles(gatherValues(batch.getValues(input), rows, length), length, isNegated, keys);
  }

  private static void encodeDoubles(double[] values, int length, boolean isNegated, long[] keys) {
    LongVector signBits = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    LongVector signFlips = LongVector.broadcast(LONGS, isNegated ? Long.MIN_VALUE : 0);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      LongVector bits = vector.reinterpretAsLongs().lanewise(VectorOperators.XOR, signFlips);
      signBits
          .reinterpretAsDoubles()
          .blend(
              bits.blend(signBits.sub(bits), bits.lt(0)).reinterpretAsDoubles(), vector.eq(vector))
          .reinterpretAsLongs()
          .intoArray(keys, index);
    }
  }

  /** Writes the values of {@code keys[start, start + length)}, like {@link #decodeKey}. */
  void decodeIntKeys(int[] keys, int start, int length, float[] values) {
    int signFlip = isNegated ? -1 : 0;
    for (int index = 0; index < length; index += INT_LANES) {
      IntVector key = IntVector.fromArray(INTS, keys, start + index);
      IntVector signed = key.lanewise(VectorOperators.XOR, signFlip).sub(signFlip);
      signed
          .abs()
          .or(signed.and(Integer.MIN_VALUE))
          .blend(FLOAT_NAN_BITS, key.lt(-INFINITE_INT_KEY))
          .reinterpretAsFloats()
          .intoArray(values, index);
    }
  }

  void decodeLongKeys(long[] keys, int start, int length, double[] values) {
    long signFlip = isNegated ? -1 : 0;
    LongVector signBits = LongVector.broadcast(LONGS, Long.MIN_VALUE);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      LongVector key = LongVector.fromArray(LONGS, keys, start + index);
      LongVector signed = key.lanewise(VectorOperators.XOR, signFlip).sub(signFlip);
      signed
          .blend(signBits.sub(signed), signed.lt(0))
          .blend(DOUBLE_NAN_BITS, key.lt(-INFINITE_LONG_KEY))
          .reinterpretAsDoubles()
          .intoArray(values, index);
    }
  }

  /** Stores the value of {@code key} as element {@code cell}; a key of no finite value is NaN. */
  void putValue(ByteBuffer result, int cell, long key) {
    if (isFloat32) {
      result.putInt(cell * Float.BYTES, decodeFloatBits((int) key));
    } else {
      result.putDouble(cell * Double.BYTES, decodeKey(key));
    }
  }

  /** Returns the value of {@code key}; a key of no finite value is NaN. */
  double decodeKey(long key) {
    if (isFloat32) {
      return Float.intBitsToFloat(decodeFloatBits((int) key));
    }
    long signed = isNegated ? -key : key;
    double value = Double.longBitsToDouble(Math.abs(signed) | (signed & Long.MIN_VALUE));
    return key < -INFINITE_LONG_KEY ? Double.NaN : value;
  }

  private int decodeFloatBits(int key) {
    int signed = isNegated ? -key : key;
    int bits = Math.abs(signed) | (signed & Integer.MIN_VALUE);
    return key < -INFINITE_INT_KEY ? FLOAT_NAN_BITS : bits;
  }
}
