package io.kelvin.result;

import java.nio.ByteBuffer;

/**
 * Writes LZ4 blocks whose only matches are runs of one byte. In byte planes of results, runs are
 * nearly all that a full match search finds; see journal/result-codec.md.
 */
final class RunCompressor {
  private static final long BYTE_REPEATER = 0x0101_0101_0101_0101L;
  private static final int MIN_MATCH_LENGTH = 4;
  private static final int MAX_NIBBLE = 15;
  private static final int MAX_LENGTH_BYTE = 255;

  /** LZ4 requires literals in the last 5 bytes, and no start of a match in the last 12. */
  private static final int LITERAL_TAIL_BYTES = 5;

  private RunCompressor() {}

  static int getMaxCompressedLength(int length) {
    return length + length / MAX_LENGTH_BYTE + 2 * Long.BYTES;
  }

  /**
   * Compresses bytes {@code [start, end)} of {@code source} to the position of {@code target}, and
   * advances it. Both buffers are little-endian and have arrays.
   */
  static void compressRuns(ByteBuffer source, int start, int end, ByteBuffer target) {
    int lastWord = end - LITERAL_TAIL_BYTES - Long.BYTES;
    int literalStart = start;
    int position = start;
    while (position <= lastWord) {
      long word = source.getLong(position);
      if (word != (word & 0xFF) * BYTE_REPEATER) {
        position += Long.BYTES;
        continue;
      }
      int runStart = position;
      if (position - Long.BYTES >= literalStart) {
        runStart -= Long.numberOfLeadingZeros(source.getLong(position - Long.BYTES) ^ word) >> 3;
      }
      position = findRunEnd(source, position + Long.BYTES, lastWord, word);
      // The run's first byte is a literal, which a match at distance 1 repeats.
      int matchCode = position - (runStart + 1) - MIN_MATCH_LENGTH;
      writeLiterals(source, literalStart, runStart + 1, Math.min(matchCode, MAX_NIBBLE), target);
      writeLengthBytes(matchCode, target.putShort((short) 1));
      literalStart = position;
    }
    writeLiterals(source, literalStart, end, 0, target);
  }

  private static int findRunEnd(ByteBuffer source, int position, int lastWord, long runWord) {
    for (; position <= lastWord; position += Long.BYTES) {
      long difference = source.getLong(position) ^ runWord;
      if (difference != 0) {
        return position + (Long.numberOfTrailingZeros(difference) >> 3);
      }
    }
    return position;
  }

  private static void writeLiterals(
      ByteBuffer source, int start, int end, int matchNibble, ByteBuffer target) {
    int length = end - start;
    target.put((byte) ((Math.min(length, MAX_NIBBLE) << 4) | matchNibble));
    writeLengthBytes(length, target);
    target.put(source.array(), source.arrayOffset() + start, length);
  }

  /** Writes the part of {@code length} that its nibble of the token cannot hold. */
  private static void writeLengthBytes(int length, ByteBuffer target) {
    for (int rest = length - MAX_NIBBLE; rest >= 0; rest -= MAX_LENGTH_BYTE) {
      target.put((byte) Math.min(rest, MAX_LENGTH_BYTE));
    }
  }
}
