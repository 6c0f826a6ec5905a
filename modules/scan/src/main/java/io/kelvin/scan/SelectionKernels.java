package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import java.util.Arrays;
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

  /** Moves the readings whose key is {@code key} from {@code remaining} to {@code output}. */
  static int extractEqual(int[] keys, int key, long[] remaining, long[] output, int count) {
    IntVector keyVector = IntVector.broadcast(INTS, key);
    int selectedCount = 0;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        bits |=
            IntVector.fromArray(INTS, keys, word * Long.SIZE + bit).eq(keyVector).toLong() << bit;
      }
      bits &= remaining[word];
      remaining[word] ^= bits;
      output[word] = bits;
      selectedCount += Long.bitCount(bits);
    }
    Arrays.fill(output, Page.getWordCount(count), Page.WORD_COUNT, 0);
    return selectedCount;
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
