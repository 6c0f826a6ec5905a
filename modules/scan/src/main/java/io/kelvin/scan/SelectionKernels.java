package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;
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

  /** Selects the values in a closed range; the bits past {@code count} are undefined. */
  static void selectRange(double[] values, double min, double max, long[] output, int count) {
    DoubleVector minVector = DoubleVector.broadcast(DOUBLES, min);
    DoubleVector maxVector = DoubleVector.broadcast(DOUBLES, max);
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = 0;
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        DoubleVector value = DoubleVector.fromArray(DOUBLES, values, word * Long.SIZE + bit);
        VectorMask<Double> isInRange =
            value
                .compare(VectorOperators.GE, minVector)
                .and(value.compare(VectorOperators.LE, maxVector));
        bits |= isInRange.toLong() << bit;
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

  /** Copies the selected values to the start of {@code output}, which may be {@code values}. */
  static void compress(double[] values, long[] selection, double[] output, int count) {
    int outputIndex = 0;
    if (!Species.HAS_COMPRESS) {
      for (int index = 0; index < count; index++) {
        output[outputIndex] = values[index];
        outputIndex += (int) (selection[index >>> 6] >>> index) & 1;
      }
      return;
    }
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = selection[word];
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        long lanes = (bits >>> bit) & ((1L << DOUBLE_LANES) - 1);
        DoubleVector.fromArray(DOUBLES, values, word * Long.SIZE + bit)
            .compress(VectorMask.fromLong(DOUBLES, lanes))
            .intoArray(output, outputIndex);
        outputIndex += Long.bitCount(lanes);
      }
    }
  }

  static void compress(int[] values, long[] selection, int[] output, int count) {
    int outputIndex = 0;
    if (!Species.HAS_COMPRESS) {
      for (int index = 0; index < count; index++) {
        output[outputIndex] = values[index];
        outputIndex += (int) (selection[index >>> 6] >>> index) & 1;
      }
      return;
    }
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = selection[word];
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        long lanes = (bits >>> bit) & ((1L << INT_LANES) - 1);
        IntVector.fromArray(INTS, values, word * Long.SIZE + bit)
            .compress(VectorMask.fromLong(INTS, lanes))
            .intoArray(output, outputIndex);
        outputIndex += Long.bitCount(lanes);
      }
    }
  }
}
