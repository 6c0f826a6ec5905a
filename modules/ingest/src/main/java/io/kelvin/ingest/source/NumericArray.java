package io.kelvin.ingest.source;

import io.kelvin.format.PackedType;
import java.lang.reflect.Array;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A flat primitive array of one packed type.
 *
 * @param values an instance of {@link PackedType#getArrayClass()}
 */
public record NumericArray(PackedType type, Object values) {
  /** The largest number of elements in an array. */
  public static final long MAX_LENGTH = Integer.MAX_VALUE - 8;

  public static NumericArray allocate(PackedType type, long length) {
    if (length > MAX_LENGTH) {
      throw Failures.createTooLarge(
          "an array has " + length + " elements; the limit is " + MAX_LENGTH);
    }
    return new NumericArray(
        type, Array.newInstance(type.getArrayClass().componentType(), (int) length));
  }

  /** Reads {@code length} elements, in the byte order of {@code source}, from its position. */
  public static NumericArray decode(PackedType type, ByteBuffer source, long length) {
    if (length > source.remaining() / type.getByteCount()) {
      throw Failures.createCorrupt(
          length + " values do not fit in " + source.remaining() + " bytes");
    }
    NumericArray array = allocate(type, length);
    array.put(0, source.slice().order(source.order()), 0, (int) length);
    return array;
  }

  /** Returns the product of {@code shape}, or {@link Long#MAX_VALUE} if it overflows. */
  public static long countElements(long... shape) {
    double product = 1;
    for (long length : shape) {
      product = length == 0 ? 0 : Math.min(product * length, Double.MAX_VALUE);
    }
    return (long) product;
  }

  /** Returns the integer type of the given width, which is 1, 2, 4 or 8 bytes. */
  public static PackedType getIntegerType(int byteCount, boolean isSigned) {
    return switch (byteCount) {
      case 1 -> isSigned ? PackedType.INT8 : PackedType.UINT8;
      case 2 -> isSigned ? PackedType.INT16 : PackedType.UINT16;
      case 4 -> isSigned ? PackedType.INT32 : PackedType.UINT32;
      case 8 -> isSigned ? PackedType.INT64 : PackedType.UINT64;
      default -> throw Failures.createInvalid(byteCount + "-byte integers are not supported");
    };
  }

  public int getLength() {
    return Array.getLength(values);
  }

  /** Copies {@code count} elements from {@code source} at {@code byteOffset} to {@code index}. */
  public void put(int index, byte[] source, int byteOffset, ByteOrder order, int count) {
    put(index, ByteBuffer.wrap(source).order(order), byteOffset, count);
  }

  private void put(int index, ByteBuffer source, int byteOffset, int count) {
    source.position(byteOffset);
    switch (type) {
      case INT8, UINT8 -> source.get((byte[]) values, index, count);
      case INT16, UINT16 -> source.asShortBuffer().get((short[]) values, index, count);
      case INT32, UINT32 -> source.asIntBuffer().get((int[]) values, index, count);
      case INT64, UINT64 -> source.asLongBuffer().get((long[]) values, index, count);
      case FLOAT32 -> source.asFloatBuffer().get((float[]) values, index, count);
      case FLOAT64 -> source.asDoubleBuffer().get((double[]) values, index, count);
    }
  }

  /** Returns an element as a Double, or as a Long that holds a uint64's bit pattern. */
  public Number getNumber(int index) {
    if (type.isFloatingPoint()) {
      return Array.getDouble(values, index);
    }
    long value = Array.getLong(values, index);
    return switch (type) {
      case UINT8 -> value & 0xFF;
      case UINT16 -> value & 0xFFFF;
      case UINT32 -> value & 0xFFFF_FFFFL;
      default -> value;
    };
  }

  /** Sets the elements from {@code start} to before {@code end} to {@code value}, narrowed. */
  public void fill(int start, int end, Number value) {
    switch (type) {
      case INT8, UINT8 -> Arrays.fill((byte[]) values, start, end, (byte) value.longValue());
      case INT16, UINT16 -> Arrays.fill((short[]) values, start, end, (short) value.longValue());
      case INT32, UINT32 -> Arrays.fill((int[]) values, start, end, (int) value.longValue());
      case INT64, UINT64 -> Arrays.fill((long[]) values, start, end, value.longValue());
      case FLOAT32 -> Arrays.fill((float[]) values, start, end, value.floatValue());
      case FLOAT64 -> Arrays.fill((double[]) values, start, end, value.doubleValue());
    }
  }
}
