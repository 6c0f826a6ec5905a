package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.INDEX_MASK;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * Computes selections and applies them. Each method is one loop without branches, and no vector
 * crosses a method boundary, so neither inlining nor a new branch profile can cause boxing.
 */
final class SelectionKernels {
  private SelectionKernels() {}

  /** Selects where {@code sign * value >= min}; the bits past {@code count} are undefined. */
  static void selectAtLeast(double[] values, double sign, double min, long[] output, int count) {
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        DoubleVector value = DoubleVector.fromArray(DOUBLES, values, word * Long.SIZE + bit);
        bits |= value.mul(sign).compare(VectorOperators.GE, min).toLong() << bit;
      }
      output[word] = bits;
    }
  }

  static void selectPresent(double[] values, long[] output, int count) {
    selectAtLeast(values, 1, Double.NEGATIVE_INFINITY, output, count);
  }

  static void selectEqual(double[] values, double expected, long[] output, int count) {
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        DoubleVector value = DoubleVector.fromArray(DOUBLES, values, word * Long.SIZE + bit);
        bits |= value.compare(VectorOperators.EQ, expected).toLong() << bit;
      }
      output[word] = bits;
    }
  }

  /** Keeps a reading selected only if bit {@code key - origin} of {@code table} is set. */
  static void deselectByTable(int[] keys, int origin, int table, long[] selection, int count) {
    IntVector reversedTable =
        IntVector.broadcast(INTS, Integer.reverse(Integer.rotateLeft(table, origin)));
    for (int word = 0; word < Page.getWordCount(count); word++) {
      int index = (word * Long.SIZE) & INDEX_MASK;
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        // A shift count is taken modulo 32, and moves the key's bit to the sign.
        IntVector key = IntVector.fromArray(INTS, keys, index + bit);
        bits |= reversedTable.lanewise(VectorOperators.LSHL, key).lt(0).toLong() << bit;
      }
      selection[word] &= bits;
    }
  }

  /** Keeps a reading selected only if {@code (key & mask) - first < length}, both unsigned. */
  static void deselectByRange(
      int[] keys, int mask, int first, int length, long[] selection, int count) {
    // Adding MIN_VALUE to both sides makes the signed comparison an unsigned one.
    int offset = Integer.MIN_VALUE - first;
    int limit = length + Integer.MIN_VALUE;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      int index = (word * Long.SIZE) & INDEX_MASK;
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        bits |=
            IntVector.fromArray(INTS, keys, index + bit).and(mask).add(offset).lt(limit).toLong()
                << bit;
      }
      selection[word] &= bits;
    }
  }

  /** Moves the readings whose key is {@code key} from {@code remaining} to {@code output}. */
  static void extractEqual(int[] keys, int key, long[] remaining, long[] output) {
    IntVector keyVector = IntVector.broadcast(INTS, key);
    for (int word = 0; word < Page.WORD_COUNT; word++) {
      int index = (word * Long.SIZE) & INDEX_MASK;
      long bits = 0;
      if (remaining[word] != 0) {
        for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
          bits |= IntVector.fromArray(INTS, keys, index + bit).eq(keyVector).toLong() << bit;
        }
      }
      output[word] = remaining[word] & bits;
      remaining[word] &= ~bits;
    }
  }

  /** Takes each value from the array whose selection has the reading; otherwise it is missing. */
  static void choose(
      long[] firstSelection,
      double[] first,
      long[] secondSelection,
      double[] second,
      double[] output,
      int count) {
    DoubleVector missing = DoubleVector.broadcast(DOUBLES, Double.NaN);
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      missing
          .blend(
              DoubleVector.fromArray(DOUBLES, first, index),
              VectorMask.fromLong(DOUBLES, firstSelection[index >>> 6] >>> index))
          .blend(
              DoubleVector.fromArray(DOUBLES, second, index),
              VectorMask.fromLong(DOUBLES, secondSelection[index >>> 6] >>> index))
          .intoArray(output, index);
    }
  }
}
