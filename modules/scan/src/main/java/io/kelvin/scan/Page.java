package io.kelvin.scan;

import io.kelvin.format.ColumnDecoder;

/**
 * The sizes of the buffers for one decoded page, and its selections: bit sets with one bit per
 * reading. Kernels may read and write a buffer up to the next multiple of 64 readings.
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
    for (int word = 0; word < WORD_COUNT; word++) {
      selection[word] = getValidBits(word, readingCount);
    }
  }

  /** Returns the bits of a word that belong to the first {@code readingCount} readings. */
  private static long getValidBits(int word, int readingCount) {
    int bitCount = readingCount - word * Long.SIZE;
    return bitCount >= Long.SIZE ? -1L : bitCount <= 0 ? 0 : (1L << bitCount) - 1;
  }

  static void intersect(long[] first, long[] second, long[] output) {
    for (int word = 0; word < WORD_COUNT; word++) {
      output[word] = first[word] & second[word];
    }
  }

  static void unite(long[] first, long[] second, long[] output) {
    for (int word = 0; word < WORD_COUNT; word++) {
      output[word] = first[word] | second[word];
    }
  }

  static void invert(long[] selection, long[] output) {
    for (int word = 0; word < WORD_COUNT; word++) {
      output[word] = ~selection[word];
    }
  }

  static boolean containsAll(long[] selection, long[] subset) {
    long absentBits = 0;
    for (int word = 0; word < WORD_COUNT; word++) {
      absentBits |= subset[word] & ~selection[word];
    }
    return absentBits == 0;
  }

  static int countSelected(long[] selection) {
    int count = 0;
    for (int word = 0; word < WORD_COUNT; word++) {
      count += Long.bitCount(selection[word]);
    }
    return count;
  }

  /** Returns the first selected index at or after {@code fromIndex}, or -1. */
  static int findSelected(long[] selection, int fromIndex) {
    for (int word = fromIndex >>> 6; word < WORD_COUNT; word++) {
      long bits = word == fromIndex >>> 6 ? selection[word] & (-1L << fromIndex) : selection[word];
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
