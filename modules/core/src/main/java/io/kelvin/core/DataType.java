package io.kelvin.core;

import java.nio.ByteBuffer;
import java.util.Locale;

/** The element type of a result array. Unsigned types hold counts. */
public enum DataType {
  UINT32(4),
  UINT64(8),
  FLOAT32(4),
  FLOAT64(8);

  private final int byteCount;

  DataType(int byteCount) {
    this.byteCount = byteCount;
  }

  /** Returns the type with the given Zarr and NumPy name. */
  public static DataType fromWireName(String wireName) {
    for (DataType type : values()) {
      if (type.getWireName().equals(wireName)) {
        return type;
      }
    }
    throw new KelvinException(ErrorCode.INVALID_INPUT, "unsupported data type '" + wireName + "'");
  }

  /** Returns the Zarr and NumPy name, such as {@code float32}. */
  public String getWireName() {
    return name().toLowerCase(Locale.ROOT);
  }

  public int getByteCount() {
    return byteCount;
  }

  public boolean isFloatingPoint() {
    return this == FLOAT32 || this == FLOAT64;
  }

  /** Like {@link #getElement} for {@code count} elements, and faster without an optimizer. */
  public void getElements(
      ByteBuffer elements, int index, double[] target, int targetIndex, int count) {
    switch (this) {
      case UINT32 -> {
        int[] values = new int[count];
        elements.asIntBuffer().get(index, values);
        for (int offset = 0; offset < count; offset++) {
          target[targetIndex + offset] = (double) Integer.toUnsignedLong(values[offset]);
        }
      }
      case UINT64 -> {
        long[] values = new long[count];
        elements.asLongBuffer().get(index, values);
        for (int offset = 0; offset < count; offset++) {
          target[targetIndex + offset] = (double) values[offset];
        }
      }
      case FLOAT32 -> {
        float[] values = new float[count];
        elements.asFloatBuffer().get(index, values);
        for (int offset = 0; offset < count; offset++) {
          target[targetIndex + offset] = values[offset];
        }
      }
      case FLOAT64 -> elements.asDoubleBuffer().get(index, target, targetIndex, count);
    }
  }

  /** Returns element {@code index} of {@code elements}, whose byte order must be set. */
  public double getElement(ByteBuffer elements, int index) {
    int offset = index * byteCount;
    return switch (this) {
      case UINT32 -> (double) Integer.toUnsignedLong(elements.getInt(offset));
      case UINT64 -> (double) elements.getLong(offset);
      case FLOAT32 -> elements.getFloat(offset);
      case FLOAT64 -> elements.getDouble(offset);
    };
  }
}
