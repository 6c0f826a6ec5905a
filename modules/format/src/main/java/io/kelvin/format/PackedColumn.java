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

  /** Keeps the buffers of one batch in the first-level cache. */
  private static final int BATCH_LENGTH = 1024;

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
    return decodeValues(0, 1, Array.getLength(values));
  }

  /** Decodes {@code count} elements, from the index {@code first} on and {@code stride} apart. */
  public double[] decodeValues(int first, int stride, int count) {
    double[] decoded = new double[count];
    findBatch(
        new Strides(first, 0, 0, stride),
        count,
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

  /** Returns whether a decoded value of at most {@code maxMagnitude} is outside a closed range. */
  public boolean hasValueOutside(double min, double max, double maxMagnitude) {
    Packing.ValidRange range = packing.packedRange();
    if (range.min() != null
        && range.max() != null
        && type != PackedType.UINT64
        && !packing.isFloat32Arithmetic()) {
      double first = range.min().doubleValue() * packing.scale() + packing.offset();
      double last = range.max().doubleValue() * packing.scale() + packing.offset();
      if (Math.min(first, last) >= min && Math.max(first, last) <= max) {
        return false;
      }
    }
    return findBatch(
        (batch, _, length, _) -> {
          for (int index = 0; index < length; index++) {
            double value = batch[index];
            if ((value < min || value > max) && Math.abs(value) <= maxMagnitude) {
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
    return findBatch(Strides.PER_COLUMN, Array.getLength(values), condition);
  }

  private boolean findBatch(Strides selection, int elementCount, BatchCondition condition) {
    PackedColumn elements = new PackedColumn(name, units, type, values, selection, packing);
    int stepLength = Math.min(elementCount, BATCH_LENGTH);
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
