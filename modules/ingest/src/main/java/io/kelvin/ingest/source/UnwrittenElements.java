package io.kelvin.ingest.source;

import io.kelvin.format.PackedColumn;
import io.kelvin.format.PackedType;
import java.util.BitSet;

/** Gives values to the elements of HDF5 chunks and TIFF blocks that a file does not contain. */
public final class UnwrittenElements {
  private UnwrittenElements() {}

  public static void fill(NumericArray array, BitSet unwritten, Number value) {
    for (int start = unwritten.nextSetBit(0); start >= 0; ) {
      int end = unwritten.nextClearBit(start);
      array.fill(start, end, value);
      start = unwritten.nextSetBit(end);
    }
  }

  /**
   * Makes the {@code unwritten} elements of {@code column} missing. An integer column without a
   * missing value becomes a floating-point one, since all its values may be in use.
   */
  public static PackedColumn markMissing(PackedColumn column, BitSet unwritten) {
    if (unwritten.isEmpty()) {
      return column;
    }
    NumericArray array = new NumericArray(column.type(), column.values());
    if (column.type().isFloatingPoint()) {
      fill(array, unwritten, Double.NaN);
      return column;
    }
    for (Number missingValue : column.packing().missingValues()) {
      NumericArray narrowed = NumericArray.allocate(column.type(), 1);
      narrowed.fill(0, 1, missingValue);
      if (narrowed.getNumber(0).doubleValue() == missingValue.doubleValue()) {
        fill(array, unwritten, missingValue);
        return column;
      }
    }
    PackedType wideType = column.type().isShortInteger() ? PackedType.FLOAT32 : PackedType.FLOAT64;
    NumericArray wide = NumericArray.allocate(wideType, array.getLength());
    for (int index = 0; index < wide.getLength(); index++) {
      double value = array.getNumber(index).doubleValue();
      double unsignedOffset = column.type() == PackedType.UINT64 && value < 0 ? 0x1p64 : 0;
      wide.fill(index, index + 1, unwritten.get(index) ? Double.NaN : value + unsignedOffset);
    }
    return new PackedColumn(
        column.name(), column.units(), wideType, wide.values(), column.strides(), column.packing());
  }
}
