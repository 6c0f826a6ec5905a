package io.kelvin.aggregate;

import static io.kelvin.aggregate.Accumulator.GROUP_SIZE;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;
import static io.kelvin.aggregate.Species.LONGS;

import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Operations on groups of an {@link Accumulator}'s elements. */
final class Groups {
  private static final int MAX_SCALAR_MEMBER_COUNT = 4;

  private Groups() {}

  /** Rounds {@code elementCount} up to whole groups. */
  static int padToGroups(int elementCount) {
    return Math.addExact(elementCount, GROUP_SIZE - 1) & -GROUP_SIZE;
  }

  /** Returns the mask of the elements below {@code end}, which exceeds {@code start}. */
  static long getRangeMask(int start, int end) {
    return -1L >>> Math.max(0, start + GROUP_SIZE - end);
  }

  /** Returns the mask of the elements that differ from {@code emptyValue}. */
  static long findOccupied(int[] elements, int start, int emptyValue) {
    long mask = 0;
    for (int offset = 0; offset < GROUP_SIZE; offset += INT_LANES) {
      IntVector vector = IntVector.fromArray(INTS, elements, start + offset);
      mask |= vector.compare(VectorOperators.NE, emptyValue).toLong() << offset;
    }
    return mask;
  }

  static long findOccupied(long[] elements, int start, long emptyValue) {
    long mask = 0;
    for (int offset = 0; offset < GROUP_SIZE; offset += DOUBLE_LANES) {
      LongVector vector = LongVector.fromArray(LONGS, elements, start + offset);
      mask |= vector.compare(VectorOperators.NE, emptyValue).toLong() << offset;
    }
    return mask;
  }

  /** Like {@link #findOccupied}, for 16-bit elements that are packed in pairs and 0 if empty. */
  static long findOccupiedHalves(int[] words, int start) {
    long mask = 0;
    for (int offset = 0; offset < GROUP_SIZE / 2; offset += INT_LANES) {
      IntVector vector = IntVector.fromArray(INTS, words, start / 2 + offset);
      mask |=
          vector.reinterpretAsShorts().compare(VectorOperators.NE, (short) 0).toLong()
              << (2 * offset);
    }
    return mask;
  }

  /** Appends {@code start + i} for each bit i of {@code mask}, and returns the new length. */
  static int listMembers(int start, long mask, int[] target, int length) {
    if (CellRuns.HAS_KERNELS && Long.bitCount(mask) > MAX_SCALAR_MEMBER_COUNT) {
      IntVector members = IntVector.zero(INTS).addIndex(1).add(start);
      for (int offset = 0; offset < GROUP_SIZE; offset += INT_LANES) {
        long lanes = (mask >>> offset) & ((1L << INT_LANES) - 1);
        members.add(offset).compress(VectorMask.fromLong(INTS, lanes)).intoArray(target, length);
        length += Long.bitCount(lanes);
      }
      return length;
    }
    for (; mask != 0; mask &= mask - 1) {
      target[length++] = start + Long.numberOfTrailingZeros(mask);
    }
    return length;
  }

  /**
   * Appends {@code source[start + i]} for each bit i of {@code mask}, and returns the new length.
   * The target may be the source, if {@code length <= start}.
   */
  static int listSelected(int[] source, int start, long mask, int[] target, int length) {
    if (CellRuns.HAS_KERNELS && Long.bitCount(mask) > MAX_SCALAR_MEMBER_COUNT) {
      for (int offset = 0; offset < GROUP_SIZE; offset += INT_LANES) {
        long lanes = (mask >>> offset) & ((1L << INT_LANES) - 1);
        IntVector.fromArray(INTS, source, start + offset)
            .compress(VectorMask.fromLong(INTS, lanes))
            .intoArray(target, length);
        length += Long.bitCount(lanes);
      }
      return length;
    }
    for (; mask != 0; mask &= mask - 1) {
      target[length++] = source[start + Long.numberOfTrailingZeros(mask)];
    }
    return length;
  }

  static void gatherInts(int[] source, int[] indices, int length, int[] target) {
    for (int index = 0; index < length; index++) {
      target[index] = source[indices[index]];
    }
  }

  static void gatherWords(long[] words, int[] elements, int length, long[] target) {
    for (int index = 0; index < length; index++) {
      target[index] = words[elements[index]];
    }
  }
}
