package io.kelvin.result;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Writes LZ4 blocks whose only matches are runs of one byte. In byte planes of results, runs are
 * nearly all that a full match search finds; see journal/result-codec.md.
 */
final class RunCompressor {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  static final int MIN_MATCH_LENGTH = 4;
  private static final int MAX_NIBBLE = 15;
  private static final int MAX_LENGTH_BYTE = 255;

  /** LZ4 requires literals in the last 5 bytes, and no start of a match in the last 12. */
  private static final int LITERAL_TAIL_BYTES = 5;

  private RunCompressor() {}

  static int getMaxCompressedLength(int length) {
    return length + length / MAX_LENGTH_BYTE + 2 * Long.BYTES;
  }

  /**
   * Compresses bytes {@code [start, end)} of {@code source} to {@code target} at {@code offset},
   * and returns the offset of the output's end. The runs regain what {@code cuts} took from them.
   */
  static int compressRuns(
      byte[] source, int start, int end, RunShortener cuts, byte[] target, int offset) {
    int cutIndex = 0;
    int lastWord = end - LITERAL_TAIL_BYTES - Long.BYTES;
    int literalStart = start;
    for (int position = findRun(source, start, lastWord);
        position <= lastWord;
        position = findRun(source, position, lastWord)) {
      long word = getWord(source, position);
      int runStart = position;
      if (position - Long.BYTES >= literalStart) {
        runStart -= Long.numberOfLeadingZeros(getWord(source, position - Long.BYTES) ^ word) >> 3;
      }
      position = findRunEnd(source, position + Long.BYTES, lastWord, word);
      // The run's first byte is a literal, which a match at distance 1 repeats.
      int matchCode = position - (runStart + 1) - MIN_MATCH_LENGTH;
      while (cuts.getCutPosition(cutIndex) <= position - start) {
        matchCode += cuts.getCutLength(cutIndex++);
      }
      offset = writeLiterals(source, literalStart, runStart + 1, matchCode, target, offset);
      offset = writeMatch(1, matchCode, target, offset);
      literalStart = position;
    }
    return writeLiterals(source, literalStart, end, 0, target, offset);
  }

  static long getWord(byte[] source, int position) {
    return (long) WORDS.get(source, position);
  }

  /** Returns the position of the next word of equal bytes, or one past {@code lastWord}. */
  private static int findRun(byte[] source, int position, int lastWord) {
    for (; position <= lastWord; position += Long.BYTES) {
      long word = getWord(source, position);
      if (word == Long.rotateLeft(word, Byte.SIZE)) {
        break;
      }
    }
    return position;
  }

  private static int findRunEnd(byte[] source, int position, int lastWord, long runWord) {
    for (; position <= lastWord; position += Long.BYTES) {
      long difference = getWord(source, position) ^ runWord;
      if (difference != 0) {
        return position + (Long.numberOfTrailingZeros(difference) >> 3);
      }
    }
    return position;
  }

  /** Writes the token and the literals of a sequence, and returns the offset after them. */
  static int writeLiterals(
      byte[] source, int start, int end, int matchCode, byte[] target, int offset) {
    int length = end - start;
    target[offset] = (byte) ((Math.min(length, MAX_NIBBLE) << 4) | Math.min(matchCode, MAX_NIBBLE));
    offset = writeLengthBytes(length, target, offset + 1);
    System.arraycopy(source, start, target, offset, length);
    return offset + length;
  }

  /** Writes the match that follows the literals, and returns the offset after it. */
  static int writeMatch(int distance, int matchCode, byte[] target, int offset) {
    target[offset] = (byte) distance;
    target[offset + 1] = (byte) (distance >> Byte.SIZE);
    return writeLengthBytes(matchCode, target, offset + 2);
  }

  /** Writes the part of {@code length} that its nibble of the token cannot hold. */
  private static int writeLengthBytes(int length, byte[] target, int offset) {
    for (int rest = length - MAX_NIBBLE; rest >= 0; rest -= MAX_LENGTH_BYTE) {
      target[offset++] = (byte) Math.min(rest, MAX_LENGTH_BYTE);
    }
    return offset;
  }
}
