package io.kelvin.format;

import io.kelvin.core.ErrorCode;
import io.kelvin.core.KelvinException;
import java.lang.reflect.Array;
import java.util.function.DoublePredicate;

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

  /** Returns every element of {@code values} decoded, in array order, with NaN where missing. */
  public double[] decodeValues() {
    double[] decoded = new double[Array.getLength(values)];
    findBatch(
        (batch, start, length, _) -> {
          System.arraycopy(batch, 0, decoded, start, length);
          return false;
        });
    return decoded;
  }

  /** Returns whether an element of {@link #decodeValues} matches, without allocating that array. */
  public boolean hasValue(DoublePredicate condition) {
    return findBatch(
        (batch, _, length, _) -> {
          for (int index = 0; index < length; index++) {
            if (condition.test(batch[index])) {
              return true;
            }
          }
          return false;
        });
  }

  /** Returns whether a valid range removes an element that is no missing value. */
  public boolean hasValueOutsideRange() {
    return findBatch((_, _, _, removedCount) -> removedCount > 0);
  }

  public PackedColumn withPacking(Packing newPacking) {
    return new PackedColumn(name, units, type, values, strides, newPacking);
  }

  private interface BatchCondition {
    boolean test(double[] batch, int start, int length, int removedCount);
  }

  /** Decodes the elements in batches, until one meets {@code condition}. */
  private boolean findBatch(BatchCondition condition) {
    int elementCount = Array.getLength(values);
    PackedColumn elements =
        new PackedColumn(name, units, type, values, Strides.PER_COLUMN, packing);
    int stepLength = Math.min(elementCount, TileIndex.MAX_CHUNK_READINGS);
    ColumnLoader loader = new ColumnLoader(stepLength);
    ColumnChunk buffer = new ColumnChunk(stepLength);
    MissingValueFilter filter = MissingValueFilter.forVariable(this);
    for (int start = 0; start < elementCount; start += stepLength) {
      int length = Math.min(stepLength, elementCount - start);
      int removedCount =
          loader.loadColumn(
              elements, filter, new Chunk.Rectangle(0, 1, 0, 1, start, length), buffer);
      if (condition.test(buffer.values, start, length, removedCount)) {
        return true;
      }
    }
    return false;
  }
}
