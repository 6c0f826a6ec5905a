package io.kelvin.format;

import java.util.Arrays;

/**
 * Writes the planes that need no residuals: those with one key, or one for each row or position.
 */
final class AxisEncoder {
  /** Version 1 has no second differences. */
  private final boolean isVersionOne;

  private final ByteWriter differences = new ByteWriter();

  AxisEncoder(TileFormat format) {
    isVersionOne = format == TileFormat.VERSION_1;
  }

  /**
   * Returns false, having written nothing, if the plane needs residuals.
   *
   * @param varyingBits those in which any present key differs from {@code base}
   */
  boolean tryWritePlane(
      int[] keys, ChunkShape shape, int base, int varyingBits, ByteWriter output) {
    if (varyingBits == 0) {
      output.writeByte(PlaneKind.CONSTANT.ordinal()).writeInt(base);
    } else if (hasConstantRows(keys, shape)) {
      writeKeyList(
          keys,
          shape.getRowCount(),
          shape.rowLength(),
          PlaneKind.PER_ROW,
          PlaneKind.ROW_DIFFERENCES,
          output);
    } else if (hasEqualRows(keys, shape)) {
      writeKeyList(
          keys, shape.rowLength(), 1, PlaneKind.PER_COLUMN, PlaneKind.COLUMN_DIFFERENCES, output);
    } else {
      return false;
    }
    return true;
  }

  /** Writes {@code count} keys that are {@code stride} apart, in the shorter of two kinds. */
  private void writeKeyList(
      int[] keys,
      int count,
      int stride,
      PlaneKind plainKind,
      PlaneKind differenceKind,
      ByteWriter output) {
    differences.clear();
    for (int i = 0, key = 0, difference = 0; i < count; i++) {
      int secondDifference = keys[i * stride] - key - difference;
      differences.writeSignedVarint(secondDifference);
      difference += secondDifference;
      key += difference;
    }
    if (!isVersionOne && differences.getLength() < count * Integer.BYTES) {
      output.writeByte(differenceKind.ordinal()).writeBytes(differences.getBytes());
    } else {
      output.writeByte(plainKind.ordinal());
      for (int i = 0; i < count; i++) {
        output.writeInt(keys[i * stride]);
      }
    }
  }

  private static boolean hasConstantRows(int[] keys, ChunkShape shape) {
    for (int start = 0; start < shape.readingCount(); start += shape.rowLength()) {
      int end = Math.min(start + shape.rowLength(), shape.readingCount());
      if (!Arrays.equals(keys, start, end - 1, keys, start + 1, end)) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasEqualRows(int[] keys, ChunkShape shape) {
    int count = shape.readingCount();
    int rowLength = shape.rowLength();
    return count >= rowLength && Arrays.equals(keys, 0, count - rowLength, keys, rowLength, count);
  }
}
