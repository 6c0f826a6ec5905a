package io.kelvin.format;

/** How an index stores the least and greatest values of a column. The ordinal is the code. */
enum BoundEncoding {
  /** The packed integer that decodes to the value. */
  PACKED_INTEGER,
  FLOAT32_BITS,
  FLOAT64_BITS;

  long encodeBound(double value, ValueConverter converter) {
    return switch (this) {
      case PACKED_INTEGER -> Math.round((value - converter.offset()) / converter.scale());
      case FLOAT32_BITS -> Float.floatToRawIntBits((float) value);
      case FLOAT64_BITS -> Double.doubleToRawLongBits(value);
    };
  }

  double decodeBound(long code, ValueConverter converter) {
    return switch (this) {
      case PACKED_INTEGER -> converter.convertInteger(code);
      case FLOAT32_BITS -> Float.intBitsToFloat((int) code);
      case FLOAT64_BITS -> Double.longBitsToDouble(code);
    };
  }

  boolean isExact(double value, ValueConverter converter) {
    return decodeBound(encodeBound(value, converter), converter) == value;
  }
}
