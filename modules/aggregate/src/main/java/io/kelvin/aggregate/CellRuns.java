package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.FLOATS;
import static io.kelvin.aggregate.Species.HALF_INTS;
import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;
import static io.kelvin.aggregate.Species.LONGS;

import java.util.stream.LongStream;
import jdk.incubator.vector.FloatVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/**
 * The runs of consecutive readings in one cell, within a batch.
 *
 * <p>Each update of a cell waits for the previous store to that cell, so on a coarse grid it is
 * faster to reduce a run in registers and update the cell once. See journal/accumulator-kernels.md.
 *
 * <p>The scans move lanes with index vectors, because a constant shuffle is loaded anew after each
 * store to an array.
 */
final class CellRuns {
  /** Longer runs are cut, which bounds their sums. */
  static final int MAX_LENGTH = 128;

  /** The mean run length from which listing repays itself, for one accumulator and for several. */
  private static final double MIN_MEAN_LENGTH = INT_LANES == 16 ? 3 : 4;

  private static final double MIN_SHARED_MEAN_LENGTH = MIN_MEAN_LENGTH * 2 / 3;

  /** The number of vectors of a batch from which the mean run length is estimated. */
  private static final int SAMPLE_COUNT = 8;

  /** The kernels are written for these sizes; smaller vectors have no fast compression. */
  static final boolean HAS_KERNELS = INT_LANES == 8 || INT_LANES == 16;

  /** From this mean length, a reduction per run costs less than a prefix sum in every vector. */
  private static final int MIN_LANE_SUM_LENGTH = 8;

  /** The vector from index n on is the least long in all but its last n lanes. */
  private static final long[] LANE_LIMITS =
      LongStream.range(0, 2L * DOUBLE_LANES)
          .map(lane -> lane < DOUBLE_LANES ? Long.MIN_VALUE : Long.MAX_VALUE)
          .toArray();

  /** By reading, after one vector, the sum or maximum that its lane has reached. */
  private final long[] laneTotals = new long[Workspace.LENGTH];

  /** The index of each run's last reading. */
  private final int[] lastIndices = new int[Workspace.LENGTH];

  private final int[] runCells = new int[Workspace.LENGTH];
  private int[] readingCells = runCells;

  /** In a sparse block, the slot of each run and, once expanded, of each reading. */
  private final int[] runSlots = new int[Workspace.LENGTH];

  private final int[] readingSlots = new int[Workspace.LENGTH];
  private boolean hasRunSlots;
  private boolean hasReadingSlots;
  private int readingCount;
  private int runCount;
  private boolean isListed;

  void findRuns(int[] readingCells, int readingCount, int accumulatorCount) {
    this.readingCells = readingCells;
    this.readingCount = readingCount;
    hasRunSlots = false;
    hasReadingSlots = false;
    double minLength = accumulatorCount > 2 ? MIN_SHARED_MEAN_LENGTH : MIN_MEAN_LENGTH;
    isListed = HAS_KERNELS && hasLongRuns(readingCells, readingCount, minLength);
    runCount = isListed ? listRuns(readingCells, readingCount) : readingCount;
  }

  private static boolean hasLongRuns(int[] cells, int length, double minMeanLength) {
    if (length <= INT_LANES) {
      return false;
    }
    int step = (length - INT_LANES - 1) / (SAMPLE_COUNT - 1);
    int endCount = 0;
    for (int sample = 0; sample < SAMPLE_COUNT; sample++) {
      endCount +=
          IntVector.fromArray(INTS, cells, sample * step)
              .compare(VectorOperators.NE, IntVector.fromArray(INTS, cells, sample * step + 1))
              .trueCount();
    }
    return endCount * minMeanLength <= SAMPLE_COUNT * INT_LANES;
  }

  private int listRuns(int[] cells, int length) {
    int[] lastIndices = this.lastIndices;
    IntVector indices = IntVector.zero(INTS).addIndex(1);
    int listedCount = 0;
    for (int index = 0; index < length; index += INT_LANES) {
      VectorMask<Integer> ends =
          IntVector.fromArray(INTS, cells, index)
              .compare(VectorOperators.NE, IntVector.fromArray(INTS, cells, index + 1))
              .or(indices.and(MAX_LENGTH - 1).eq(MAX_LENGTH - 1));
      indices.compress(ends).intoArray(lastIndices, listedCount);
      listedCount += ends.trueCount();
      indices = indices.add(INT_LANES);
    }
    // The padding may have added entries.
    while (listedCount > 0 && lastIndices[listedCount - 1] >= length - 1) {
      listedCount--;
    }
    lastIndices[listedCount++] = length - 1;
    int[] runCells = this.runCells;
    for (int run = 0; run < listedCount; run++) {
      runCells[run] = cells[lastIndices[run]];
    }
    return listedCount;
  }

  /** Returns false if the runs are too short to be worth listing, so each reading is its own. */
  boolean isListed() {
    return isListed;
  }

  int getRunCount() {
    return runCount;
  }

  /** Returns the index of a listed run's first reading, or the reading count after the last. */
  int getStartIndex(int run) {
    return run == 0 ? 0 : lastIndices[run - 1] + 1;
  }

  /** Returns the cell of each run. */
  int[] getCells() {
    return hasRunSlots ? runSlots : isListed ? runCells : readingCells;
  }

  /** Makes the getters return slots in place of cells, or returns false if the slots run out. */
  boolean tryMapCells(SlotMap slots) {
    hasRunSlots = slots.tryMapCells(getCells(), runCount, runSlots);
    return hasRunSlots;
  }

  /** Returns the cell of each reading. */
  int[] getReadingCells() {
    if (!hasRunSlots || !isListed) {
      return hasRunSlots ? runSlots : readingCells;
    }
    if (!hasReadingSlots) {
      expandSlots();
      hasReadingSlots = true;
    }
    return readingSlots;
  }

  private void expandSlots() {
    for (int run = 0, index = 0; run < runCount; index = lastIndices[run++] + 1) {
      IntVector slot = IntVector.broadcast(INTS, runSlots[run]);
      do {
        slot.intoArray(readingSlots, index);
        index += INT_LANES;
      } while (index <= lastIndices[run]);
    }
  }

  /** Writes the value of each listed run to each of its readings. */
  void expandByRun(long[] runValues, long[] target) {
    for (int run = 0, index = 0; run < runCount; index = lastIndices[run++] + 1) {
      LongVector value = LongVector.broadcast(LONGS, runValues[run]);
      do {
        value.intoArray(target, index);
        value.intoArray(target, index + DOUBLE_LANES);
        index += 2 * DOUBLE_LANES;
      } while (index <= lastIndices[run]);
    }
  }

  /** Writes the length of each listed run. */
  void computeLengths(int[] lengths) {
    int[] lastIndices = this.lastIndices;
    lengths[0] = lastIndices[0] + 1;
    for (int run = 1; run < runCount; run += INT_LANES) {
      IntVector.fromArray(INTS, lastIndices, run)
          .sub(IntVector.fromArray(INTS, lastIndices, run - 1))
          .intoArray(lengths, run);
    }
  }

  /** Replaces {@code terms}, one per reading, with their sums, one per run. */
  void sumByRun(long[] terms) {
    if (!isListed) {
      return;
    }
    if (runCount * MIN_LANE_SUM_LENGTH <= readingCount) {
      computeLaneSums(terms, readingCount, laneTotals);
      gatherLaneSums(terms);
      return;
    }
    computePrefixSums(terms, readingCount);
    int[] lastIndices = this.lastIndices;
    long previousSum = 0;
    for (int run = 0; run < runCount; run++) {
      long prefixSum = terms[lastIndices[run]];
      terms[run] = prefixSum - previousSum;
      previousSum = prefixSum;
    }
  }

  /** Writes the prefix sums of each lane, after a vector of zeros. */
  private static void computeLaneSums(long[] terms, int length, long[] target) {
    LongVector sums = LongVector.zero(LONGS);
    sums.intoArray(target, 0);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      sums = sums.add(LongVector.fromArray(LONGS, terms, index));
      sums.intoArray(target, index + DOUBLE_LANES);
    }
  }

  /** The vector that ends with a reading adds up to the sum of all readings up to that one. */
  private void gatherLaneSums(long[] sums) {
    int[] lastIndices = this.lastIndices;
    long[] laneTotals = this.laneTotals;
    long previousSum = 0;
    for (int run = 0; run < runCount; run++) {
      long prefixSum =
          LongVector.fromArray(LONGS, laneTotals, lastIndices[run] + 1)
              .reduceLanes(VectorOperators.ADD);
      sums[run] = prefixSum - previousSum;
      previousSum = prefixSum;
    }
  }

  private static void computePrefixSums(long[] terms, int length) {
    LongVector lanes = LongVector.zero(LONGS).addIndex(1);
    VectorMask<Long> from1 = lanes.compare(VectorOperators.GE, 1);
    VectorMask<Long> from2 = lanes.compare(VectorOperators.GE, 2);
    VectorMask<Long> from4 = lanes.compare(VectorOperators.GE, 4);
    LongVector back1 = lanes.sub(1);
    LongVector back2 = lanes.sub(2);
    LongVector back4 = lanes.sub(4);
    LongVector last = lanes.broadcast(DOUBLE_LANES - 1);
    LongVector carry = LongVector.zero(LONGS);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      LongVector sums = LongVector.fromArray(LONGS, terms, index);
      sums = sums.add(back1.selectFrom(sums), from1);
      sums = sums.add(back2.selectFrom(sums), from2);
      if (DOUBLE_LANES > 4) {
        sums = sums.add(back4.selectFrom(sums), from4);
      }
      sums.add(carry).intoArray(terms, index);
      carry = carry.add(last.selectFrom(sums));
    }
  }

  /**
   * Writes the sum of {@code values[i] * scale} over each listed run. Every product is an integer,
   * and the sum of {@link #MAX_LENGTH} of them fits in an int.
   */
  @SuppressWarnings("IntLongMath") // Prefix sums wrap around, and so must their differences.
  void sumByRun(float[] values, float scale, int[] scratch, long[] sums) {
    computePrefixSums(values, scale, readingCount, scratch);
    int[] lastIndices = this.lastIndices;
    int previousSum = 0;
    for (int run = 0; run < runCount; run++) {
      int prefixSum = scratch[lastIndices[run]];
      sums[run] = prefixSum - previousSum;
      previousSum = prefixSum;
    }
  }

  private static void computePrefixSums(float[] values, float scale, int length, int[] target) {
    IntVector lanes = IntVector.zero(INTS).addIndex(1);
    VectorMask<Integer> from1 = lanes.compare(VectorOperators.GE, 1);
    VectorMask<Integer> from2 = lanes.compare(VectorOperators.GE, 2);
    VectorMask<Integer> from4 = lanes.compare(VectorOperators.GE, 4);
    VectorMask<Integer> from8 = lanes.compare(VectorOperators.GE, 8);
    IntVector back1 = lanes.sub(1);
    IntVector back2 = lanes.sub(2);
    IntVector back4 = lanes.sub(4);
    IntVector back8 = lanes.sub(8);
    IntVector last = lanes.broadcast(INT_LANES - 1);
    IntVector carry = IntVector.zero(INTS);
    for (int index = 0; index < length; index += INT_LANES) {
      IntVector sums =
          (IntVector)
              FloatVector.fromArray(FLOATS, values, index)
                  .mul(scale)
                  .convert(VectorOperators.F2I, 0);
      sums = sums.add(back1.selectFrom(sums), from1);
      sums = sums.add(back2.selectFrom(sums), from2);
      sums = sums.add(back4.selectFrom(sums), from4);
      if (INT_LANES > 8) {
        sums = sums.add(back8.selectFrom(sums), from8);
      }
      sums.add(carry).intoArray(target, index);
      carry = carry.add(last.selectFrom(sums));
    }
  }

  /** Replaces {@code keys}, one per reading, with one per run, and keeps each cell's maximum. */
  void maximizeByRun(int[] keys) {
    if (!isListed) {
      return;
    }
    computeRunningMaxima(readingCells, keys, readingCount);
    int[] lastIndices = this.lastIndices;
    for (int run = 0; run < runCount; run++) {
      keys[run] = keys[lastIndices[run]];
    }
  }

  /**
   * Writes the maximum of each listed run's {@code keys} to {@code maxima}, which may be the same
   * array. It can be that of earlier readings of the run's cell.
   */
  void maximizeByRun(long[] keys, long[] maxima) {
    computeLaneMaxima(readingCells, keys, readingCount, laneTotals);
    gatherLaneMaxima(maxima);
  }

  /** Raises each key to that of its lane in the vector before, if they have the same cell. */
  private static void computeLaneMaxima(int[] cells, long[] keys, int length, long[] target) {
    LongVector lastCell = LongVector.broadcast(LONGS, -1);
    LongVector lastKey = lastCell;
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      LongVector cell =
          (LongVector)
              IntVector.fromArray(HALF_INTS, cells, index)
                  .convertShape(VectorOperators.I2L, LONGS, 0);
      LongVector key = LongVector.fromArray(LONGS, keys, index);
      lastKey = key.blend(key.max(lastKey), cell.eq(lastCell));
      lastKey.intoArray(target, index + DOUBLE_LANES);
      lastCell = cell;
    }
  }

  /** The vector that ends with a run's last reading covers the whole run. */
  private void gatherLaneMaxima(long[] maxima) {
    int[] lastIndices = this.lastIndices;
    long[] laneTotals = this.laneTotals;
    LongVector lanes = LongVector.zero(LONGS).addIndex(1);
    LongVector swap1 = lanes.lanewise(VectorOperators.XOR, 1);
    LongVector swap2 = lanes.lanewise(VectorOperators.XOR, 2);
    LongVector swap4 = lanes.lanewise(VectorOperators.XOR, 4);
    int previous = -1;
    for (int run = 0; run < runCount; run++) {
      int last = lastIndices[run];
      int laneCount = Math.min(DOUBLE_LANES, last - previous);
      LongVector keys =
          LongVector.fromArray(LONGS, laneTotals, last + 1)
              .min(LongVector.fromArray(LONGS, LANE_LIMITS, laneCount));
      // With AVX2, reduceLanes(MAX) of longs is not an intrinsic.
      if (DOUBLE_LANES > 4) {
        keys = keys.max(swap4.selectFrom(keys));
      }
      keys = keys.max(swap2.selectFrom(keys));
      keys.max(swap1.selectFrom(keys)).intoArray(maxima, run);
      previous = last;
    }
  }

  /** Raises each key to the maximum of its run so far, or to an earlier key of the same cell. */
  private static void computeRunningMaxima(int[] cells, int[] keys, int length) {
    IntVector lanes = IntVector.zero(INTS).addIndex(1);
    IntVector back1 = lanes.sub(1).max(0);
    IntVector back2 = lanes.sub(2).max(0);
    IntVector back4 = lanes.sub(4).max(0);
    IntVector back8 = lanes.sub(8).max(0);
    IntVector last = lanes.broadcast(INT_LANES - 1);
    IntVector carryCell = IntVector.broadcast(INTS, -1);
    IntVector carryKey = carryCell;
    for (int index = 0; index < length; index += INT_LANES) {
      IntVector cell = IntVector.fromArray(INTS, cells, index);
      IntVector key = IntVector.fromArray(INTS, keys, index);
      key = key.blend(key.max(back1.selectFrom(key)), cell.eq(back1.selectFrom(cell)));
      key = key.blend(key.max(back2.selectFrom(key)), cell.eq(back2.selectFrom(cell)));
      key = key.blend(key.max(back4.selectFrom(key)), cell.eq(back4.selectFrom(cell)));
      if (INT_LANES > 8) {
        key = key.blend(key.max(back8.selectFrom(key)), cell.eq(back8.selectFrom(cell)));
      }
      key = key.blend(key.max(carryKey), cell.eq(carryCell));
      key.intoArray(keys, index);
      carryCell = last.selectFrom(cell);
      carryKey = last.selectFrom(key);
    }
  }
}
