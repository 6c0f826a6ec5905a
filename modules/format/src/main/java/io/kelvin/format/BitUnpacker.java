package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.BitPacker.WIDTH_CODE_COUNT;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import java.util.stream.IntStream;
import jdk.incubator.vector.IntVector;

/** Reads what {@link BitPacker} writes, a page at a time. */
final class BitUnpacker {
  private static final int MAX_GROUP_COUNT = TileIndex.MAX_CHUNK_READINGS / GROUP_LENGTH;

  /** By width. */
  private static final int[] MASKS =
      IntStream.rangeClosed(0, Integer.SIZE).map(width -> (int) ((1L << width) - 1)).toArray();

  private static final int[] SIGNED_BIASES =
      IntStream.rangeClosed(0, Integer.SIZE).map(width -> BitPacker.getBias(width, true)).toArray();
  private static final int[] UNSIGNED_BIASES = new int[Integer.SIZE + 1];

  /** The bit position of each group in the streams, and of their end. */
  private final char[] bitPositions = new char[MAX_GROUP_COUNT + 2];

  /**
   * All word rows, and room for a group of width 0 to read one more. One long copy fetches uncached
   * bytes faster than the kernel would, and gives it one source type whatever the buffer's.
   */
  private int[] words = new int[0];

  private final byte[] header = new byte[WIDTH_CODE_COUNT + MAX_GROUP_COUNT / 2];

  private final int[] residuals = new int[ColumnDecoder.OUTPUT_LENGTH];

  private boolean isSigned;
  private int nextGroup;
  private int unpackedCount;
  private int consumedCount;

  /** Reads the widths and words of {@code count} residuals. */
  void open(ByteReader input, int count, boolean isSigned) {
    int codeByteCount = Math.ceilDiv(count, 2 * GROUP_LENGTH);

    input.readBytes(header, WIDTH_CODE_COUNT + codeByteCount);
    for (int code = 0; code < WIDTH_CODE_COUNT; code++) {
      Corruption.checkRange("a bit width", header[code], 0, Integer.SIZE);
    }
    int bitPosition = 0;
    for (int i = 0; i < codeByteCount; i++) {
      int pair = header[WIDTH_CODE_COUNT + i];
      bitPosition += header[pair & 15];
      bitPositions[2 * i + 1] = (char) bitPosition;
      bitPosition += header[(pair >> 4) & 15];
      bitPositions[2 * i + 2] = (char) bitPosition;
    }
    int bitCount = bitPositions[Math.ceilDiv(count, GROUP_LENGTH)];
    int wordCount = Math.ceilDiv(bitCount, Integer.SIZE) * GROUP_LENGTH;
    if (words.length < wordCount + GROUP_LENGTH) {
      words = new int[wordCount + wordCount / 4 + GROUP_LENGTH];
    }
    input.readInts(words, wordCount);
    this.isSigned = isSigned;
    nextGroup = 0;
    unpackedCount = 0;
    consumedCount = 0;
  }

  /** Returns an array that starts with the next {@code count} residuals, at most a page. */
  int[] readResiduals(int count) {
    int leftoverCount = unpackedCount - consumedCount;
    System.arraycopy(residuals, consumedCount, residuals, 0, leftoverCount);
    int groupCount = (count - leftoverCount + GROUP_LENGTH - 1) / GROUP_LENGTH;

    unpackGroups(groupCount, leftoverCount);
    nextGroup += groupCount;
    unpackedCount = leftoverCount + groupCount * GROUP_LENGTH;
    consumedCount = count;
    return residuals;
  }

  private void unpackGroups(int groupCount, int outputOffset) {
    int[] biases = isSigned ? SIGNED_BIASES : UNSIGNED_BIASES;
    for (int group = 0; group < groupCount; group++) {
      int bitPosition = bitPositions[nextGroup + group];
      int width = bitPositions[nextGroup + group + 1] - bitPosition;
      int mask = MASKS[width];
      int bias = biases[width];
      // A row has as many words as a word has bits, so the rounded bit position is a word index.
      // At a word boundary both rows are the same, and both shifts are 0 modulo 32.

      int lowRow = bitPosition & -GROUP_LENGTH;
      int highRow = (bitPosition + GROUP_LENGTH - 1) & -GROUP_LENGTH;
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        IntVector.fromArray(INTS, words, lowRow + lane)
            .lanewise(LSHR, bitPosition)
            .or(IntVector.fromArray(INTS, words, highRow + lane).lanewise(LSHL, -bitPosition))
            .and(mask)
            .sub(bias)
            .intoArray(residuals, outputOffset + group * GROUP_LENGTH + lane);
      }
    }
  }
}
