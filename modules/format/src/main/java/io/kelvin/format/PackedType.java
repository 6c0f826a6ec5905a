package io.kelvin.format;

/** The type in which a source file stores a column. The ordinal is the code in a tile's index. */
public enum PackedType {
  INT8(byte[].class),
  UINT8(byte[].class),
  INT16(short[].class),
  UINT16(short[].class),
  INT32(int[].class),
  UINT32(int[].class),
  INT64(long[].class),
  UINT64(long[].class),
  FLOAT32(float[].class),
  FLOAT64(double[].class);

  private final Class<?> arrayClass;

  PackedType(Class<?> arrayClass) {
    this.arrayClass = arrayClass;
  }

  /** Returns the class of the primitive array that holds values of this type. */
  public Class<?> getArrayClass() {
    return arrayClass;
  }

  public int getByteCount() {
    return switch (this) {
      case INT8, UINT8 -> 1;
      case INT16, UINT16 -> 2;
      case INT32, UINT32, FLOAT32 -> 4;
      case INT64, UINT64, FLOAT64 -> 8;
    };
  }

  public boolean isFloatingPoint() {
    return this == FLOAT32 || this == FLOAT64;
  }

  /** Returns whether this is an integer type of at most 16 bits. */
  public boolean isShortInteger() {
    return compareTo(UINT16) <= 0;
  }

  /** Returns whether the CF conventions permit float32 unpacking arithmetic for this type. */
  public boolean allowsFloat32Arithmetic() {
    return isShortInteger() || this == FLOAT32;
  }

  /** Returns the number of 32-bit planes in which a tile stores values of this type. */
  int getPlaneCount() {
    return isShortInteger() || this == INT32 || this == FLOAT32 ? 1 : 2;
  }
}
