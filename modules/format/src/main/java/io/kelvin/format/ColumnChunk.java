package io.kelvin.format;

/** A reusable buffer for one column of one chunk during encoding. */
final class ColumnChunk {
  /** The low 32 bits of the packed values. */
  final int[] keys;

  /** The high 32 bits, for a type of two planes. */
  final int[] highKeys;

  /** The decoded values, with NaN where missing. */
  final double[] values;

  final ValidityBitmap validity;

  ColumnChunk(int maxReadingCount) {
    int capacity = getCapacity(maxReadingCount);
    keys = new int[capacity];
    highKeys = new int[capacity];
    values = new double[capacity];
    validity = new ValidityBitmap(capacity);
  }

  /** Returns an array length that lets kernels finish the last row and the last vector. */
  static int getCapacity(int maxReadingCount) {
    return maxReadingCount + Chunk.Points.ROW_LENGTH + Simd.PADDING;
  }
}
