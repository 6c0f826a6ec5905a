package io.kelvin.ingest.hdf4;

import io.kelvin.format.PackedType;
import io.kelvin.ingest.source.Failures;
import io.kelvin.ingest.source.NumericArray;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** The type of a dataset or of a vdata's field. Characters have the packed type uint8. */
record NumberType(PackedType packedType, ByteOrder order, boolean isText) {
  private static final int TEXT_CODE = 4;
  private static final int LITTLE_ENDIAN_BIT = 0x4000;
  private static final int BIG_ENDIAN_CLASS = 1;
  private static final int LITTLE_ENDIAN_CLASS = 4;

  static NumberType fromCode(int code) {
    int baseCode = code & ~LITTLE_ENDIAN_BIT;
    PackedType type =
        switch (baseCode) {
          case 3, TEXT_CODE -> PackedType.UINT8;
          case 5 -> PackedType.FLOAT32;
          case 6 -> PackedType.FLOAT64;
          case 20, 21, 22, 23, 24, 25, 26, 27 ->
              NumericArray.getIntegerType(1 << ((baseCode - 20) / 2), baseCode % 2 == 0);
          default -> throw Failures.createInvalid("HDF4 number type " + code + " is not supported");
        };
    return new NumberType(
        type,
        baseCode == code ? ByteOrder.BIG_ENDIAN : ByteOrder.LITTLE_ENDIAN,
        baseCode == TEXT_CODE);
  }

  /** Parses a dataset's number type element: its version, code, width and class. */
  static NumberType parseElement(ByteBuffer element) {
    int typeClass = element.get(3);
    NumberType type =
        fromCode(element.get(1) | (typeClass == LITTLE_ENDIAN_CLASS ? LITTLE_ENDIAN_BIT : 0));
    if (type.getByteCount() > 1
        && typeClass != BIG_ENDIAN_CLASS
        && typeClass != LITTLE_ENDIAN_CLASS) {
      throw Failures.createInvalid("HDF4 number class " + typeClass + " is not supported");
    }
    return type;
  }

  int getByteCount() {
    return packedType.getByteCount();
  }

  /** HDF4 fills an unsigned dataset with the bits of the signed fill value, a mid-range number. */
  boolean hasDefaultFillValue() {
    return packedType.isFloatingPoint()
        || packedType == NumericArray.getIntegerType(getByteCount(), true);
  }
}
