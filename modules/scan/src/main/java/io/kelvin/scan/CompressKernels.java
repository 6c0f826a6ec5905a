package io.kelvin.scan;

import static io.kelvin.scan.Species.DOUBLES;
import static io.kelvin.scan.Species.DOUBLE_LANES;
import static io.kelvin.scan.Species.FLOATS;
import static io.kelvin.scan.Species.HAS_COMPRESS;
import static io.kelvin.scan.Species.INDEX_MASK;
import static io.kelvin.scan.Species.INTS;
import static io.kelvin.scan.Species.INT_LANES;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;

/**
 * Copies the selected values of a page to an output, from {@code start} on. In place, that must be
 * 0.
 */
final class CompressKernels {
  private static final int[] DOUBLE_PERMUTATIONS = createPermutations(DOUBLE_LANES);
  private static final int[] INT_PERMUTATIONS = createPermutations(INT_LANES);

  private CompressKernels() {}

  static void compress(double[] values, long[] selection, double[] output, int start, int count) {
    int outputIndex = start;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = selection[word];
      if (bits == 0) {
        continue;
      }
      int index = (word * Long.SIZE) & INDEX_MASK;
      for (int bit = 0; bit < Long.SIZE; bit += DOUBLE_LANES) {
        int lanes = (int) (bits >>> bit) & ((1 << DOUBLE_LANES) - 1);
        DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index + bit);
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

  static void compress(int[] values, long[] selection, int[] output, int start, int count) {
    int outputIndex = start;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = selection[word];
      if (bits == 0) {
        continue;
      }
      int index = (word * Long.SIZE) & INDEX_MASK;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        int lanes = (int) (bits >>> bit) & ((1 << INT_LANES) - 1);
        IntVector vector = IntVector.fromArray(INTS, values, index + bit);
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

  /** Compresses two arrays in one pass, which shares the work on the masks. */
  static void compressPairs(
      int[] cells,
      float[] values,
      long[] selection,
      int[] outputCells,
      float[] outputValues,
      int start,
      int count) {
    int outputIndex = start;
    for (int word = 0; word < Page.getWordCount(count); word++) {
      long bits = selection[word];
      if (bits == 0) {
        continue;
      }
      int index = (word * Long.SIZE) & INDEX_MASK;
      for (int bit = 0; bit < Long.SIZE; bit += INT_LANES) {
        int lanes = (int) (bits >>> bit) & ((1 << INT_LANES) - 1);
        IntVector cell = IntVector.fromArray(INTS, cells, index + bit);
        IntVector value = FloatVector.fromArray(FLOATS, values, index + bit).reinterpretAsInts();
        if (HAS_COMPRESS) {
          VectorMask<Integer> mask = VectorMask.fromLong(INTS, lanes);
          cell.compress(mask).intoArray(outputCells, outputIndex);
          value.compress(mask).reinterpretAsFloats().intoArray(outputValues, outputIndex);
        } else {
          IntVector permutation = IntVector.fromArray(INTS, INT_PERMUTATIONS, lanes * INT_LANES);
          permutation.selectFrom(cell).intoArray(outputCells, outputIndex);
          permutation.selectFrom(value).reinterpretAsFloats().intoArray(outputValues, outputIndex);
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
