package io.kelvin.format;

import io.kelvin.core.BucketDirectory;
import org.jspecify.annotations.Nullable;

/**
 * The parameters of a chunk of lat or lon that is stored as residuals from the centres of its
 * quanta, which the coarse column holds. The residuals are in buckets of adjacent quanta ({@link
 * BucketDirectory}), so that a query reads only those that its cell edges cut.
 *
 * <p>A bucket without readings is empty. Any other is a bit stream, least significant bit first and
 * padded to a byte: a 6-bit width, and the zigzag code of each reading's residual in stored order.
 *
 * @param bucketShift a bucket has the quanta with the same {@code quantum >> bucketShift}
 * @param touchesBoundary whether a coordinate is so near a boundary of its quantum that it needs
 *     its residual even if the cell edges are such boundaries
 */
record Refinement(int bucketShift, boolean touchesBoundary) {
  static final int MAX_BUCKET_SHIFT = 3;
  static final int WIDTH_BITS = 6;
  private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;

  static final int MAX_WIDTH = PackedArray.MAX_SINGLE_LOAD_WIDTH;

  /** Returns the code in a tile's index; 0 stands for a chunk that is not refined. */
  static int toCode(@Nullable Refinement refinement) {
    return refinement == null
        ? 0
        : 1 + 2 * refinement.bucketShift + (refinement.touchesBoundary ? 1 : 0);
  }

  static @Nullable Refinement fromCode(int code) {
    Corruption.checkRange("a refinement code", code, 0, 2 * MAX_BUCKET_SHIFT + 2);
    return code == 0 ? null : new Refinement((code - 1) / 2, code % 2 == 0);
  }

  /**
   * Returns the cursor of the first residual of the bucket at a byte offset. A cursor has a bit
   * position in its high bits, and the width in its low {@link #WIDTH_BITS}.
   */
  static int createCursor(int offset, int width) {
    return ((offset * Byte.SIZE + WIDTH_BITS) << WIDTH_BITS) | (width & WIDTH_MASK);
  }

  static int advanceCursor(int cursor) {
    return cursor + ((cursor & WIDTH_MASK) << WIDTH_BITS);
  }
}
