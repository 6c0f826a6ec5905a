package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;
import static io.kelvin.aggregate.Species.LONGS;

import io.kelvin.core.Batch;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The runs of consecutive readings in one cell, within a batch.
 *
 * <p>Each update of a cell waits for the previous store to that cell, so on a coarse grid it is
 * faster to reduce a run in registers and update the cell once. See journal/accumulator-kernels.md.
 */
final class CellRuns {
  /** The mean run length below which the runs are not listed. */
  private static final int MIN_MEAN_LENGTH = 6;

  private static final int UNROLL_COUNT = 4;

  /** The index of each run's first reading, followed by the reading count. */
  final int[] starts = new int[Batch.CAPACITY / MIN_MEAN_LENGTH + Batch.PADDING];

  final int[] cells = new int[starts.length];
  private final long[] boundaryMasks = new long[Batch.CAPACITY / Long.SIZE];
  private int runCount;
  private int readingCount;

  void findRuns(int[] readingCells, int readingCount) {
    this.readingCount = readingCount;
    int maskCount = Math.ceilDiv(readingCount, Long.SIZE);
    runCount = 1;
    for (int maskIndex = 0; maskIndex < maskCount; maskIndex++) {
      int start = maskIndex * Long.SIZE;
      int validCount = readingCount - 1 - start;
      long mask = findBoundaries(readingCells, start);
      if (validCount < Long.SIZE) {
        mask &= (1L << validCount) - 1;
      }
      boundaryMasks[maskIndex] = mask;
      runCount += Long.bitCount(mask);
      if (!isListed()) {
        return;
      }
    }
    listRuns(readingCells, maskCount);
  }

  /** Returns a mask whose bit i is set if reading {@code start + i} ends a run. */
  private static long findBoundaries(int[] cells, int start) {
    long mask = 0;
    for (int offset = 0; offset < Long.SIZE; offset += INT_LANES) {
      IntVector current = IntVector.fromArray(INTS, cells, start + offset);
      IntVector next = IntVector.fromArray(INTS, cells, start + offset + 1);
      mask |= current.compare(VectorOperators.NE, next).toLong() << offset;
    }
    return mask;
  }

  private void listRuns(int[] readingCells, int maskCount) {
    int[] starts = this.starts;
    int listedCount = 1;
    for (int maskIndex = 0; maskIndex < maskCount; maskIndex++) {
      long mask = boundaryMasks[maskIndex];
      int base = maskIndex * Long.SIZE + 1;
      int run = listedCount;
      listedCount += Long.bitCount(mask);
      // Writing surplus entries, which the next mask overwrites, makes the loop predictable.
      do {
        for (int offset = 0; offset < UNROLL_COUNT; offset++) {
          starts[run + offset] = base + Long.numberOfTrailingZeros(mask);
          mask &= mask - 1;
        }
        run += UNROLL_COUNT;
      } while (mask != 0);
    }
    starts[runCount] = readingCount;
    for (int run = 0; run < runCount; run++) {
      cells[run] = readingCells[starts[run]];
    }
  }

  /** Returns whether the runs are listed. */
  boolean isListed() {
    return runCount * MIN_MEAN_LENGTH <= readingCount;
  }

  int getRunCount() {
    return runCount;
  }

  /**
   * Replaces {@code terms}, one per reading, with their sums, one per run, if the runs are listed.
   * Returns the resulting number of terms.
   *
   * <p>Each vector lane forms its own suffix sum, so the lanes of the vector at index i add up to
   * the sum of all terms from i on. A run's sum is the difference of two such sums.
   */
  int sumByRunIfListed(long[] terms) {
    if (!isListed()) {
      return readingCount;
    }
    LongVector suffixSums = LongVector.zero(LONGS);
    suffixSums.intoArray(terms, readingCount);
    for (int index = (readingCount - 1) & -DOUBLE_LANES; index >= 0; index -= DOUBLE_LANES) {
      suffixSums = suffixSums.add(LongVector.fromArray(LONGS, terms, index));
      suffixSums.intoArray(terms, index);
    }
    int[] starts = this.starts;
    long suffixSum = LongVector.fromArray(LONGS, terms, 0).reduceLanes(VectorOperators.ADD);
    for (int run = 0; run < runCount; run++) {
      long next =
          LongVector.fromArray(LONGS, terms, starts[run + 1]).reduceLanes(VectorOperators.ADD);
      terms[run] = suffixSum - next;
      suffixSum = next;
    }
    return runCount;
  }
}
