package io.kelvin.format;

import io.kelvin.core.ZOrder;

/**
 * Writes the quanta of both coordinates of a chunk of sorted points as one sequence of Z-order
 * codes. A code interleaves the low 16 bits of the two quanta, with those of lon in the even bits.
 * Its residual is the difference from the code of the previous rank ({@link PageTransposition}).
 *
 * <pre>
 * i32, i32  the least quantum of lat, and that of lon
 * the unsigned residuals of the present readings ({@link SplitPacker})
 * </pre>
 */
final class ZOrderEncoder {
  static final int QUANTUM_MASK = 0xFFFF;

  private final SplitPacker packer;
  private final int[] residuals;

  ZOrderEncoder(int capacity) {
    packer = new SplitPacker(new BitPacker(capacity), capacity);
    residuals = new int[capacity];
  }

  static int computeCode(int latQuantum, int lonQuantum) {
    return (int) ZOrder.interleaveBits(lonQuantum, latQuantum);
  }

  /** Each quantum must exceed the least one of its coordinate by at most {@link #QUANTUM_MASK}. */
  void writeCodes(
      int[] latQuanta,
      int[] lonQuanta,
      int minLatQuantum,
      int minLonQuantum,
      ValidityBitmap validity,
      int count,
      ByteWriter output) {
    computeResiduals(latQuanta, lonQuanta, validity, count, residuals);
    output.writeInt(minLatQuantum).writeInt(minLonQuantum);
    packer.writeResiduals(residuals, validity.getPresentCount(), false, output);
  }

  /** Writes the residuals of the present readings. */
  static void computeResiduals(
      int[] latQuanta, int[] lonQuanta, ValidityBitmap validity, int count, int[] residuals) {
    for (int rank = 0, previousCode = 0; rank < count; rank++) {
      int index = PageTransposition.getIndex(rank, count);
      if ((validity.getWord(index) & 1) != 0) {
        int code = computeCode(latQuanta[index], lonQuanta[index]);
        residuals[index] = code - previousCode;
        previousCode = code;
      }
    }
    validity.removeMissing(residuals);
  }
}
