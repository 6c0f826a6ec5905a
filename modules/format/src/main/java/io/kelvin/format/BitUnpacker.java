package io.kelvin.format;

import static io.kelvin.format.BitPacker.GROUP_LENGTH;
import static io.kelvin.format.BitPacker.WIDTH_CODE_COUNT;
import static io.kelvin.format.BitPacker.WORD_ROW_BYTES;
import static io.kelvin.format.Simd.BYTES;
import static io.kelvin.format.Simd.INT_LANES;
import static jdk.incubator.vector.VectorOperators.LSHL;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.ByteVector;
import jdk.incubator.vector.IntVector;

/** Reads what {@link BitPacker} writes, a page at a time. */
final class BitUnpacker {
  private static final int MAX_GROUP_COUNT = TileIndex.MAX_CHUNK_READINGS / GROUP_LENGTH;
  private static final int PAGE_GROUP_COUNT = ColumnDecoder.MAX_PAGE_LENGTH / GROUP_LENGTH;

  /** The bit position of each group in the streams, and of their end. */
  private final char[] bitPositions = new char[MAX_GROUP_COUNT + 2];

  /** One page's word rows. The copy gives the kernel one source type, whatever the buffer's. */
  private final byte[] wordRows = new byte[(PAGE_GROUP_COUNT + 2) * WORD_ROW_BYTES];

  private final int[] residuals = new int[ColumnDecoder.OUTPUT_LENGTH];
  private int wordsStart;
  private boolean isSigned;
  private int nextGroup;
  private int unpackedCount;
  private int consumedCount;

  /** Reads the widths of {@code count} residuals, and advances {@code input} past their words. */
  void open(ByteReader input, int count, boolean isSigned) {
    int codeByteCount = Math.ceilDiv(count, 2 * GROUP_LENGTH);
    byte[] header = wordRows;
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
    wordsStart = input.skipBytes(Math.ceilDiv(bitCount, Integer.SIZE) * WORD_ROW_BYTES);
    this.isSigned = isSigned;
    nextGroup = 0;
    unpackedCount = 0;
    consumedCount = 0;
  }

  /** Returns an array that starts with the next {@code count} residuals, at most a page. */
  int[] readResiduals(ByteReader input, int count) {
    int leftoverCount = unpackedCount - consumedCount;
    System.arraycopy(residuals, consumedCount, residuals, 0, leftoverCount);
    int groupCount = (count - leftoverCount + GROUP_LENGTH - 1) / GROUP_LENGTH;
    int firstRow = bitPositions[nextGroup] / Integer.SIZE;
    int endRow = Math.ceilDiv(bitPositions[nextGroup + groupCount], Integer.SIZE);
    input.copyBytes(
        wordsStart + firstRow * WORD_ROW_BYTES, wordRows, (endRow - firstRow) * WORD_ROW_BYTES);
    unpackGroups(groupCount, firstRow * Integer.SIZE, leftoverCount);
    nextGroup += groupCount;
    unpackedCount = leftoverCount + groupCount * GROUP_LENGTH;
    consumedCount = count;
    return residuals;
  }

  private void unpackGroups(int groupCount, int firstBitPosition, int outputOffset) {
    for (int group = 0; group < groupCount; group++) {
      int start = bitPositions[nextGroup + group];
      int width = bitPositions[nextGroup + group + 1] - start;
      int bitPosition = start - firstBitPosition;
      int mask = (int) ((1L << width) - 1);
      int bias = BitPacker.getBias(width, isSigned);
      // Shift counts are taken modulo 32. At a word boundary both are 0 and both rows are the same.
      int lowRow = (bitPosition >>> 5) * WORD_ROW_BYTES;
      int highRow = ((bitPosition + 31) >>> 5) * WORD_ROW_BYTES;
      for (int lane = 0; lane < GROUP_LENGTH; lane += INT_LANES) {
        loadWords(lowRow + lane * Integer.BYTES)
            .lanewise(LSHR, bitPosition)
            .or(loadWords(highRow + lane * Integer.BYTES).lanewise(LSHL, -bitPosition))
            .and(mask)
            .sub(bias)
            .intoArray(residuals, outputOffset + group * GROUP_LENGTH + lane);
      }
    }
  }

  private IntVector loadWords(int byteOffset) {
    return ByteVector.fromArray(BYTES, wordRows, byteOffset).reinterpretAsInts();
  }
}
