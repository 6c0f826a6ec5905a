package io.kelvin.format;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;

/**
 * One coordinate or variable of a tile, as its source file stores it.
 *
 * @param units the CF units, or an empty string
 * @param values a primitive array of {@link PackedType#getArrayClass()}; it is not copied
 */
public record PackedColumn(
    String name, String units, PackedType type, Object values, Strides strides, Packing packing) {

  /** The marker of a missing time in {@link #ofTime}. */
  public static final long MISSING_TIME = Long.MIN_VALUE;

  public PackedColumn {
    if (values.getClass() != type.getArrayClass()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "column %s of type %s has values of class %s"
              .formatted(name, type, values.getClass().getSimpleName()));
    }
    if (packing.isFloat32Arithmetic() && !type.allowsFloat32Arithmetic()) {
      throw new KelvinException(
          ErrorCode.INVALID_INPUT,
          "column %s of type %s cannot use float32 arithmetic".formatted(name, type));
    }
  }

  /** Returns a time column from Unix milliseconds, with {@link #MISSING_TIME} where missing. */
  public static PackedColumn ofTime(long[] unixMillis, Strides strides) {
    return new PackedColumn(
        "time",
        "",
        PackedType.INT64,
        unixMillis,
        strides,
        Packing.IDENTITY.withMissingValues(MISSING_TIME));
  }
}
