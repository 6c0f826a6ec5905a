package io.kelvin.format;

import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** Turns a bit set into the list of its indices. */
final class BitLister {
  private static final IntVector LANES = IntVector.zero(INTS).addIndex(1);

  /** Without mask registers: for each set of lanes, a vector that starts with their numbers. */
  private static final int[] LANE_LISTS = createLaneLists();

  private BitLister() {}

  /** Writes the indices in ascending order, then at most a vector of others; returns the count. */
  static int listBits(long[] words, int wordCount, int[] indices) {
    return listBits(words, 0, wordCount, indices, 0);
  }

  /** Lists the bits of a range of words from {@code start} on, and returns the end of the list. */
  static int listBits(long[] words, int firstWord, int endWord, int[] indices, int start) {
    int count = start;
    for (int word = firstWord; word < endWord; word++) {
      long bits = words[word];
      if (bits == 0) {
        continue;
      }
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        int lanes = (int) (bits >>> bit) & ((1 << INT_LANES) - 1);
        if (Simd.HAS_MASK_REGISTERS) {
          LANES
              .compress(VectorMask.fromLong(INTS, lanes))
              .add(word * Long.SIZE + bit)
              .intoArray(indices, count);
        } else {
          IntVector.fromArray(INTS, LANE_LISTS, lanes * INT_LANES)
              .add(word * Long.SIZE + bit)
              .intoArray(indices, count);
        }
        count += Integer.bitCount(lanes);
      }
    }
    return count;
  }

  private static int[] createLaneLists() {
    int[] lists = new int[Simd.HAS_MASK_REGISTERS ? 0 : INT_LANES * (1 << INT_LANES)];
    for (int lanes = 0; lanes * INT_LANES < lists.length; lanes++) {
      int position = lanes * INT_LANES;
      for (int bits = lanes; bits != 0; bits &= bits - 1) {
        lists[position++] = Integer.numberOfTrailingZeros(bits);
      }
    }
    return lists;
  }
}
