package io.kelvin.ingest.hdf5;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * The element type of a dataset or attribute.
 *
 * @param numericType the equivalent packed type, if there is one
 */
record Datatype(Kind kind, long byteCount, @Nullable PackedType numericType, ByteOrder order) {
  enum Kind {
    NUMBER,
    FIXED_STRING,
    VARIABLE_STRING,
    REFERENCE_SEQUENCE,
    OTHER
  }

  private static final int INTEGER_CLASS = 0;
  private static final int FLOAT_CLASS = 1;
  private static final int STRING_CLASS = 3;
  private static final int BITFIELD_CLASS = 4;
  private static final int REFERENCE_CLASS = 7;
  private static final int ENUM_CLASS = 8;
  private static final int SEQUENCE_CLASS = 9;

  static Datatype parse(Cursor message) {
    int typeClass = message.readByte() & 0xF;
    int flags = (int) message.readUnsigned(3);
    long byteCount = message.readInt();
    if (typeClass == ENUM_CLASS && (message.copy().readByte() & 0xF) == INTEGER_CLASS) {
      return parse(message);
    }
    PackedType numericType =
        switch (typeClass) {
          case INTEGER_CLASS, BITFIELD_CLASS ->
              hasAllBitsInUse(message, byteCount) && Long.bitCount(byteCount) == 1 && byteCount <= 8
                  ? NumericArray.getIntegerType(
                      (int) byteCount, typeClass == INTEGER_CLASS && (flags & 8) != 0)
                  : null;
          case FLOAT_CLASS -> parseFloatType(message, flags, byteCount);
          default -> null;
        };
    Kind kind =
        switch (typeClass) {
          case STRING_CLASS -> Kind.FIXED_STRING;
          case SEQUENCE_CLASS ->
              (flags & 0xF) == 1
                  ? Kind.VARIABLE_STRING
                  : (message.readByte() & 0xF) == REFERENCE_CLASS
                      ? Kind.REFERENCE_SEQUENCE
                      : Kind.OTHER;
          default -> numericType == null ? Kind.OTHER : Kind.NUMBER;
        };
    return new Datatype(
        kind,
        byteCount,
        numericType,
        (flags & 1) == 0 ? ByteOrder.LITTLE_ENDIAN : ByteOrder.BIG_ENDIAN);
  }

  /** Accepts only the IEEE 754 binary32 and binary64 layouts. */
  private static @Nullable PackedType parseFloatType(Cursor properties, int flags, long byteCount) {
    boolean isVaxOrder = (flags & 0x40) != 0;
    if (isVaxOrder || !hasAllBitsInUse(properties, byteCount)) {
      return null;
    }
    int mantissaBits = properties.skip(3).readByte();
    if (byteCount == 4 && mantissaBits == 23) {
      return PackedType.FLOAT32;
    }
    return byteCount == 8 && mantissaBits == 52 ? PackedType.FLOAT64 : null;
  }

  private static boolean hasAllBitsInUse(Cursor properties, long byteCount) {
    return properties.readShort() == 0 && properties.readShort() == 8 * byteCount;
  }
}
