package io.kelvin.aggregate;

import io.kelvin.core.Aggregate.Percentile;
import io.kelvin.core.Aggregate.PercentileMethod;
import io.kelvin.core.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the key of a given rank in every cell, with memory that is independent of the row count.
 *
 * <p>Each cell has an interval of keys that contains its answer. While the candidates of all cells
 * exceed the work array, a pass over the rows counts them in equal subintervals, and each cell
 * keeps the subinterval with its rank. A last pass gathers the candidates for a quickselect.
 *
 * <p>Interpolation also needs the key of the next rank. That is a candidate too, or else the least
 * key above the interval, which the last pass records.
 */
final class PercentileSelector {
  private static final int MIN_BUCKETS_PER_CELL = 4;

  /** The memory that selection needs at least: the per-cell arrays and the smallest work array. */
  static final int BYTES_PER_CELL =
      5 * Long.BYTES + Double.BYTES + Integer.BYTES + 1 + MIN_BUCKETS_PER_CELL * Long.BYTES;

  /** A work array of this length counts as the thread's scratch memory, and needs no budget. */
  private static final int UNRESERVED_WORK_LENGTH = 1 << 17;

  private static final int MAX_WORK_LENGTH = 1 << 22;
  private static final int MIN_WORK_LENGTH = 1 << 12;
  private static final int MAX_NARROWED_PERCENT_COUNT = 2;

  /** With up to this many candidates per cell, a quickselect is faster than another pass. */
  private static final int NARROWED_LENGTH = 32;

  private static final int MAX_BUCKET_BITS = 16;
  private static final int MAX_SORTED_LENGTH = 12;

  private final SegmentStore store;
  private final KeyField field;
  private final int cellCount;
  private final PartialContext context;

  /** The closed interval of each cell's candidate keys. */
  private final long[] lowKeys;

  private final long[] highKeys;
  private final long[] candidateCounts;

  /** The rank of each cell's answer among its candidates, from 0. */
  private final long[] ranks;

  /** The weight of the next rank's value in each cell's result, in [0, 1). */
  private final double[] fractions;

  /** The least key above each cell's interval, if it was narrowed for an interpolation. */
  private final long[] nextKeys;

  /** Each cell's position in the work array. */
  private final int[] offsets;

  /** The base-2 logarithm of the width of each cell's subintervals. */
  private final byte[] shifts;

  /** Whether any row lies outside its cell's interval, or in a cell that is not open. */
  private boolean hasRejectedRows;

  private long reservedBytes;

  PercentileSelector(SegmentStore store, KeyField field, int cellCount, PartialContext context) {
    this.store = store;
    this.field = field;
    this.cellCount = cellCount;
    this.context = context;
    lowKeys = new long[cellCount];
    highKeys = new long[cellCount];
    candidateCounts = new long[cellCount];
    ranks = new long[cellCount];
    fractions = new double[cellCount];
    nextKeys = new long[cellCount];
    offsets = new int[cellCount];
    shifts = new byte[cellCount];
  }

  /** Returns the 0-based rank that NumPy's {@code inverted_cdf} method selects. */
  static long getRank(long count, double percent) {
    return Math.clamp((long) Math.ceil((double) count * (percent / 100) - 1), 0, count - 1);
  }

  static DataType getResultType(Percentile percentile, KeyField field) {
    return percentile.method() == PercentileMethod.LINEAR ? DataType.FLOAT64 : field.getDataType();
  }

  /** Rounds as {@code numpy.percentile} does, except that the result is always finite. */
  static double interpolateValues(double lower, double upper, double fraction) {
    double difference = upper - lower;
    if (Double.isInfinite(difference)) {
      return lower * (1 - fraction) + upper * fraction;
    }
    return fraction < 0.5 ? lower + difference * fraction : upper - difference * (1 - fraction);
  }

  ByteBuffer[] selectPercentiles(List<Percentile> percentiles) {
    ByteBuffer[] results = new ByteBuffer[percentiles.size()];
    try {
      measureCells();
      long rowCount = countOpenCandidates();
      // Many percentiles share one gather of all rows. For few, narrowing first is faster.
      long maxCandidateCount =
          results.length > MAX_NARROWED_PERCENT_COUNT
              ? rowCount
              : (long) cellCount * NARROWED_LENGTH;
      long[] work = allocateWork(Math.min(rowCount, Math.max(maxCandidateCount, MIN_WORK_LENGTH)));
      boolean isGatheredOnce = rowCount <= work.length;
      for (int index = 0; index < results.length; index++) {
        if (index > 0 && !isGatheredOnce) {
          measureCells();
        }
        context.recordStep();
        Percentile percentile = percentiles.get(index);
        boolean isLinear = percentile.method() == PercentileMethod.LINEAR;
        computeRanks(percentile.percent(), isLinear);
        while (countOpenCandidates() > work.length) {
          narrowIntervals(work);
        }
        if (index == 0 || !isGatheredOnce) {
          gatherCandidates(work, /* recordsNextKeys= */ isLinear && !isGatheredOnce);
        }
        results[index] = isLinear ? interpolateKeys(work) : selectKeys(work);
      }
    } finally {
      if (reservedBytes > 0) {
        context.release(reservedBytes);
      }
    }
    return results;
  }

  /** Requires that every row is a candidate. */
  private void computeRanks(double percent, boolean isLinear) {
    for (int cell = 0; cell < cellCount; cell++) {
      long count = Math.max(1, candidateCounts[cell]);
      if (isLinear) {
        double rank = (double) (count - 1) * (percent / 100);
        ranks[cell] = (long) rank;
        fractions[cell] = rank - Math.floor(rank);
      } else {
        ranks[cell] = getRank(count, percent);
      }
    }
  }

  private long[] allocateWork(long rowCount) {
    int freeLength = Math.max(UNRESERVED_WORK_LENGTH, cellCount * MIN_BUCKETS_PER_CELL);
    for (long length = Math.min(rowCount, MAX_WORK_LENGTH); length > freeLength; length /= 2) {
      long bytes = (length - freeLength) * Long.BYTES;
      if (context.tryReserve(bytes)) {
        reservedBytes = bytes;
        return new long[(int) length];
      }
    }
    return new long[(int) Math.min(rowCount, freeLength)];
  }

  private void forEachSegment(Consumer<KeySegment> action) {
    KeySegment segment = KeySegment.getForCurrentThread();
    for (int piece = 0; piece < store.getPieceCount(); piece++) {
      context.recordStep();
      ByteBuffer segments = store.readPiece(piece);
      while (segments.hasRemaining()) {
        segment.decodeSegment(segments);
        action.accept(segment);
      }
    }
  }

  /** Makes every row a candidate. */
  private void measureCells() {
    Arrays.fill(lowKeys, Long.MAX_VALUE);
    Arrays.fill(highKeys, Long.MIN_VALUE);
    Arrays.fill(candidateCounts, 0);
    forEachSegment(
        segment -> {
          for (int row = 0; row < segment.rowCount; row++) {
            int cell = segment.cells[row];
            lowKeys[cell] = Math.min(lowKeys[cell], segment.keys[row]);
            highKeys[cell] = Math.max(highKeys[cell], segment.keys[row]);
            candidateCounts[cell] += segment.repeatCounts[row];
          }
        });
    hasRejectedRows =
        IntStream.range(0, cellCount).anyMatch(cell -> lowKeys[cell] == highKeys[cell]);
  }

  /** Returns whether the cell's interval has more than one key. */
  private boolean isOpen(int cell) {
    return lowKeys[cell] < highKeys[cell];
  }

  /** Like {@link #forEachSegment}, with only the rows that are candidates of an open cell. */
  private void forEachCandidateSegment(Consumer<KeySegment> action) {
    forEachSegment(
        segment -> {
          if (hasRejectedRows) {
            removeRejectedRows(segment);
          }
          action.accept(segment);
        });
  }

  private void removeRejectedRows(KeySegment segment) {
    int[] cells = segment.cells;
    long[] keys = segment.keys;
    char[] repeatCounts = segment.repeatCounts;
    int keptCount = 0;
    for (int row = 0; row < segment.rowCount; row++) {
      int cell = cells[row];
      long key = keys[row];
      long width = highKeys[cell] - lowKeys[cell];
      // One unsigned comparison tests both ends, so the branch is predictable in late passes.
      if (Long.compareUnsigned(key - lowKeys[cell], width) <= 0 && width != 0) {
        cells[keptCount] = cell;
        keys[keptCount] = key;
        repeatCounts[keptCount++] = repeatCounts[row];
      }
    }
    segment.rowCount = keptCount;
  }

  private long countOpenCandidates() {
    long total = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      total += isOpen(cell) ? candidateCounts[cell] : 0;
    }
    return total;
  }

  private void narrowIntervals(long[] buckets) {
    int openCount = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      openCount += isOpen(cell) ? 1 : 0;
    }
    int bucketBits =
        Math.min(
            MAX_BUCKET_BITS,
            Integer.numberOfTrailingZeros(Integer.highestOneBit(buckets.length / openCount)));
    int length = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      if (isOpen(cell)) {
        int widthBits = Long.SIZE - Long.numberOfLeadingZeros(highKeys[cell] - lowKeys[cell]);
        shifts[cell] = (byte) Math.max(0, widthBits - bucketBits);
        offsets[cell] = length;
        length += 1 << bucketBits;
      }
    }
    Arrays.fill(buckets, 0, length, 0);
    forEachCandidateSegment(
        segment -> {
          for (int row = 0; row < segment.rowCount; row++) {
            int cell = segment.cells[row];
            int bucket = (int) ((segment.keys[row] - lowKeys[cell]) >>> shifts[cell]);
            buckets[offsets[cell] + bucket] += segment.repeatCounts[row];
          }
        });
    for (int cell = 0; cell < cellCount; cell++) {
      if (isOpen(cell)) {
        keepBucketOfRank(cell, buckets);
      }
    }
    hasRejectedRows = true;
  }

  private void keepBucketOfRank(int cell, long[] buckets) {
    int index = offsets[cell];
    while (ranks[cell] >= buckets[index]) {
      ranks[cell] -= buckets[index++];
    }
    candidateCounts[cell] = buckets[index];
    lowKeys[cell] += (long) (index - offsets[cell]) << shifts[cell];
    long bucketWidth = (1L << shifts[cell]) - 1;
    if (Long.compareUnsigned(bucketWidth, highKeys[cell] - lowKeys[cell]) < 0) {
      highKeys[cell] = lowKeys[cell] + bucketWidth;
    }
  }

  /** Copies each open cell's candidates to {@code work}, from the cell's offset on. */
  private void gatherCandidates(long[] work, boolean recordsNextKeys) {
    int length = 0;
    for (int cell = 0; cell < cellCount; cell++) {
      length += isOpen(cell) ? (int) candidateCounts[cell] : 0;
      offsets[cell] = length;
    }
    if (length == 0 && !recordsNextKeys) {
      return;
    }
    Arrays.fill(nextKeys, Long.MAX_VALUE);
    forEachSegment(
        segment -> {
          if (recordsNextKeys) {
            recordNextKeys(segment);
          }
          if (hasRejectedRows) {
            removeRejectedRows(segment);
          }
          for (int row = 0; row < segment.rowCount; row++) {
            int repeatCount = segment.repeatCounts[row];
            do {
              work[--offsets[segment.cells[row]]] = segment.keys[row];
            } while (--repeatCount > 0);
          }
        });
  }

  private void recordNextKeys(KeySegment segment) {
    for (int row = 0; row < segment.rowCount; row++) {
      int cell = segment.cells[row];
      long key = segment.keys[row];
      nextKeys[cell] = Math.min(nextKeys[cell], key > highKeys[cell] ? key : Long.MAX_VALUE);
    }
  }

  private ByteBuffer selectKeys(long[] work) {
    ByteBuffer result =
        Buffers.allocateResult((long) cellCount * field.getDataType().getByteCount());
    for (int cell = 0; cell < cellCount; cell++) {
      field.putValue(result, cell, selectCellKey(work, cell));
    }
    return result;
  }

  private ByteBuffer interpolateKeys(long[] work) {
    ByteBuffer result = Buffers.allocateResult((long) cellCount * Double.BYTES);
    for (int cell = 0; cell < cellCount; cell++) {
      double value = field.decodeKey(selectCellKey(work, cell));
      if (fractions[cell] > 0) {
        value = interpolateValues(value, field.decodeKey(findNextKey(work, cell)), fractions[cell]);
      }
      result.putDouble(cell * Double.BYTES, value);
    }
    return result;
  }

  private long selectCellKey(long[] work, int cell) {
    if (candidateCounts[cell] == 0) {
      return field.isFloat32() ? Integer.MIN_VALUE : Long.MIN_VALUE;
    }
    int start = offsets[cell];
    return isOpen(cell)
        ? selectKey(work, start, start + (int) candidateCounts[cell], start + (int) ranks[cell])
        : lowKeys[cell];
  }

  /** Returns the key of the next rank, once {@link #selectCellKey} has partitioned the cell. */
  private long findNextKey(long[] work, int cell) {
    if (ranks[cell] + 1 == candidateCounts[cell]) {
      return nextKeys[cell];
    }
    if (!isOpen(cell)) {
      return lowKeys[cell];
    }
    long key = Long.MAX_VALUE;
    int end = offsets[cell] + (int) candidateCounts[cell];
    for (int index = offsets[cell] + (int) ranks[cell] + 1; index < end; index++) {
      key = Math.min(key, work[index]);
    }
    return key;
  }

  /**
   * Returns the key that sorting {@code keys[start, end)} would put at index {@code target}, and
   * partitions the others around that index.
   */
  private static long selectKey(long[] keys, int start, int end, int target) {
    // After this many poor pivots, the sort bounds the time.
    int remainingRounds = 2 * (Integer.SIZE - Integer.numberOfLeadingZeros(end - start));
    while (end - start > MAX_SORTED_LENGTH && remainingRounds-- > 0) {
      long first = keys[start];
      long middle = keys[(start + end) >>> 1];
      long pivot =
          Math.max(Math.min(first, middle), Math.min(Math.max(first, middle), keys[end - 1]));
      int split = partitionKeys(keys, start, end, pivot);
      if (target < split) {
        end = split;
      } else if (split > start) {
        start = split;
      } else {
        start = partitionKeys(keys, start, end, pivot + 1);
        if (target < start) {
          return pivot;
        }
      }
    }
    Arrays.sort(keys, start, end);
    return keys[target];
  }

  /** Moves the keys below {@code limit} to the front without a branch, and returns their end. */
  private static int partitionKeys(long[] keys, int start, int end, long limit) {
    int split = start;
    for (int index = start; index < end; index++) {
      long key = keys[index];
      keys[index] = keys[split];
      keys[split] = key;
      long difference = key - limit;
      // The sign of the difference, corrected for overflow.
      split += (int) ((difference ^ ((key ^ limit) & (difference ^ key))) >>> (Long.SIZE - 1));
    }
    return split;
  }
}
