package io.kelvin.export;

import io.kelvin.core.DataType;
import java.nio.ByteBuffer;

/** The element types of exported files. */
enum ElementType {
  UINT32(4),
  FLOAT32(4),
  FLOAT64(8);

  private final int byteCount;

  ElementType(int byteCount) {
    this.byteCount = byteCount;
  }

  /** Few readers support 64-bit integers, and float64 holds any count or time exactly. */
  static ElementType forDataType(DataType dataType) {
    return switch (dataType) {
      case UINT32 -> UINT32;
      case FLOAT32 -> FLOAT32;
      case UINT64, FLOAT64 -> FLOAT64;
    };
  }

  int getByteCount() {
    return byteCount;
  }

  /** Returns a type that holds the values of both exactly. */
  ElementType widen(ElementType other) {
    return this == other ? this : FLOAT64;
  }

  /**
   * Returns big-endian elements, with {@code fillValue} for NaN. The command line has no optimizing
   * compiler, so a buffer's bulk operations are several times as fast as {@link #putElement}.
   */
  ByteBuffer encodeElements(double[] values, double fillValue) {
    ByteBuffer bytes = ByteBuffer.allocate(values.length * byteCount);
    switch (this) {
      case UINT32 -> {
        int[] elements = new int[values.length];
        for (int index = 0; index < values.length; index++) {
          elements[index] = (int) (long) values[index];
        }
        bytes.asIntBuffer().put(elements);
      }
      case FLOAT32 -> {
        float[] elements = new float[values.length];
        for (int index = 0; index < values.length; index++) {
          elements[index] = (float) (Double.isNaN(values[index]) ? fillValue : values[index]);
        }
        bytes.asFloatBuffer().put(elements);
      }
      case FLOAT64 -> {
        double[] elements = new double[values.length];
        for (int index = 0; index < values.length; index++) {
          elements[index] = Double.isNaN(values[index]) ? fillValue : values[index];
        }
        bytes.asDoubleBuffer().put(elements);
      }
    }
    return bytes;
  }

  void putElement(ByteBuffer buffer, double value) {
    switch (this) {
      case UINT32 -> buffer.putInt((int) (long) value);
      case FLOAT32 -> buffer.putFloat((float) value);
      case FLOAT64 -> buffer.putDouble(value);
    }
  }
}
