package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.HAS_COMPRESS;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/** Copies the selected values of a page to the start of an output, which may be the same array. */
final class CompressKernels {
  private static final int[] DOUBLE_PERMUTATIONS = createPermutations(DOUBLE_LANES);
  private static final int[] INT_PERMUTATIONS = createPermutations(INT_LANES);

  private CompressKernels() {}

  static void compress(double[] values, long[] selection, double[] output, int count) {
    int outputIndex = 0;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = selection[word];
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        int lanes = (int) (bits >>> bit) & ((1 << DOUBLE_LANES) - 1);
        DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, word * Long.SIZE + bit);
        if (HAS_COMPRESS) {
          vector.compress(VectorMask.fromLong(DOUBLES, lanes)).intoArray(output, outputIndex);
        } else {
          IntVector.fromArray(INTS, DOUBLE_PERMUTATIONS, lanes * INT_LANES)
              .selectFrom(vector.reinterpretAsInts())
              .reinterpretAsDoubles()
              .intoArray(output, outputIndex);
        }
        outputIndex += Integer.bitCount(lanes);
      }
    }
  }

  static void compress(int[] values, long[] selection, int[] output, int count) {
    int outputIndex = 0;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = selection[word];
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        int lanes = (int) (bits >>> bit) & ((1 << INT_LANES) - 1);
        IntVector vector = IntVector.fromArray(INTS, values, word * Long.SIZE + bit);
        if (HAS_COMPRESS) {
          vector.compress(VectorMask.fromLong(INTS, lanes)).intoArray(output, outputIndex);
        } else {
          IntVector.fromArray(INTS, INT_PERMUTATIONS, lanes * INT_LANES)
              .selectFrom(vector)
              .intoArray(output, outputIndex);
        }
        outputIndex += Integer.bitCount(lanes);
      }
    }
  }

  /** Returns, for every set of lanes, the indices of the 32-bit lanes that compress it. */
  private static int[] createPermutations(int laneCount) {
    int[] permutations = new int[HAS_COMPRESS ? 0 : INT_LANES << laneCount];
    int intsPerLane = INT_LANES / laneCount;
    for (int lanes = 0; lanes * INT_LANES < permutations.length; lanes++) {
      int position = lanes * INT_LANES;
      for (int intLane = 0; intLane < INT_LANES; intLane++) {
        if ((lanes & (1 << (intLane / intsPerLane))) != 0) {
          permutations[position++] = intLane;
        }
      }
    }
    return permutations;
  }
}
