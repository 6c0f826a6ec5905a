package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.LONGS;

import io.kelvin.format.ColumnDecoder;
import java.util.Arrays;
import jdk.incubator.vector.LongVector;

/**
 * The sizes of the buffers for one decoded page, and its selections: bit sets with one bit per
 * reading, in a multiple of {@link #WORD_COUNT} words. Kernels may read and write a buffer up to
 * the next multiple of 64 readings.
 */
final class Page {
  static final int LENGTH = ColumnDecoder.OUTPUT_LENGTH;
  static final int WORD_COUNT = ColumnDecoder.MAX_PAGE_LENGTH / Long.SIZE;

  private Page() {}

  static int getWordCount(int readingCount) {
    return (readingCount + Long.SIZE - 1) >>> 6;
  }

  /** Selects exactly the first {@code readingCount} readings. */
  static void selectAll(long[] selection, int readingCount) {
    for (int word = 0; word < selection.length; word += DOUBLE_LANES) {
      LongVector.broadcast(LONGS, -1L).intoArray(selection, word);
    }
    int lastWord = readingCount >>> 6;
    if (lastWord < selection.length) {
      selection[lastWord] = (1L << readingCount) - 1;
      Arrays.fill(selection, lastWord + 1, selection.length, 0);
    }
  }

  static void intersect(long[] first, long[] second, long[] output) {
    for (int word = 0; word < output.length; word += DOUBLE_LANES) {
      LongVector.fromArray(LONGS, first, word)
          .and(LongVector.fromArray(LONGS, second, word))
          .intoArray(output, word);
    }
  }

  static void unite(long[] first, long[] second, long[] output) {
    for (int word = 0; word < output.length; word += DOUBLE_LANES) {
      LongVector.fromArray(LONGS, first, word)
          .or(LongVector.fromArray(LONGS, second, word))
          .intoArray(output, word);
    }
  }

  static void invert(long[] selection, long[] output) {
    for (int word = 0; word < output.length; word += DOUBLE_LANES) {
      LongVector.fromArray(LONGS, selection, word).not().intoArray(output, word);
    }
  }

  static boolean containsAll(long[] selection, long[] subset) {
    long absentBits = 0;
    for (int word = 0; word < subset.length; word++) {
      absentBits |= subset[word] & ~selection[word];
    }
    return absentBits == 0;
  }

  static boolean isEmpty(long[] selection) {
    return findSelected(selection, 0) < 0;
  }

  static int countSelected(long[] selection) {
    int count = 0;
    for (long bits : selection) {
      count += Long.bitCount(bits);
    }
    return count;
  }

  /** Returns the first selected index at or after {@code fromIndex}, or -1. */
  static int findSelected(long[] selection, int fromIndex) {
    long mask = -1L << fromIndex;
    for (int word = fromIndex >>> 6; word < selection.length; word++, mask = -1L) {
      long bits = selection[word] & mask;
      if (bits != 0) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return -1;
  }

  static void deselect(long[] selection, int index) {
    selection[index >>> 6] &= ~(1L << index);
  }
}
