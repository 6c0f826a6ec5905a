package io.kelvin.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Consumer;

/**
 * Finds the keys of some ranks in every cell, with memory that is independent of the row count.
 *
 * <p>Each cell starts with one of {@link KeyIntervals}, from its least to its greatest key. While
 * the candidates exceed the work array, a pass over the rows counts them in equal buckets, and the
 * buckets with a required rank become the intervals. A last pass gathers the candidates for a
 * quickselect. All ranks share these passes; cells take them in several ranges only if their
 * intervals would exceed the memory.
 */
final class RankSelector {
  /** The memory that selection needs at least: statistics, an interval and its work space. */
  static final int BYTES_PER_CELL =
      4 * Long.BYTES + 2 * Integer.BYTES + KeyIntervals.INTERVAL_BYTES;

  private static final int MIN_BUCKETS_PER_INTERVAL = 8;

  /** An entry of the work array, with its share of the intervals before and after a pass. */
  private static final int WORK_ENTRY_BYTES =
      Long.BYTES + Math.ceilDiv(2 * KeyIntervals.INTERVAL_BYTES, MIN_BUCKETS_PER_INTERVAL);

  /** A work array of this length counts as the thread's scratch memory, and needs no budget. */
  private static final int UNRESERVED_WORK_LENGTH = 1 << 17;

  private static final int MAX_WORK_LENGTH = 1 << 22;

  /** With up to this many candidates per rank, a quickselect is faster than another pass. */
  private static final int CANDIDATES_PER_RANK = 16;

  private final SegmentStore store;
  private final PercentileSelector percentiles;
  private final PartialContext context;
  private final long[] minKeys;
  private final long[] maxKeys;
  private final long[] valueCounts;

  /** The required ranks of one cell. */
  private final long[] ranks;

  private long[] work = {};
  private long reservedBytes;

  RankSelector(
      SegmentStore store, PercentileSelector percentiles, int cellCount, PartialContext context) {
    this.store = store;
    this.percentiles = percentiles;
    this.context = context;
    minKeys = new long[cellCount];
    maxKeys = new long[cellCount];
    valueCounts = new long[cellCount];
    ranks = new long[percentiles.getMaxRankCount()];
  }

  /** Calls {@link PercentileSelector#finishCell} for every cell that has a value. */
  void selectRanks() {
    try {
      measureCells();
      allocateWork();
      int maxCapacity = Math.max(work.length, UNRESERVED_WORK_LENGTH) / MIN_BUCKETS_PER_INTERVAL;
      for (int start = 0, end = 0; start < valueCounts.length; start = end) {
        int capacity = 0;
        do {
          capacity += getMaxIntervalCount(end++);
        } while (end < valueCounts.length && capacity + getMaxIntervalCount(end) <= maxCapacity);
        KeyIntervals intervals = createIntervals(start, end);
        while (intervals.countOpenCandidates() > work.length) {
          intervals = narrowIntervals(intervals, start, end, capacity);
        }
        gatherCandidates(intervals, start);
        for (int cell = start; cell < end; cell++) {
          finishCell(intervals, start, cell);
        }
      }
    } finally {
      if (reservedBytes > 0) {
        context.release(reservedBytes);
      }
    }
  }

  private int getMaxIntervalCount(int cell) {
    return (int) Math.min(valueCounts[cell], minKeys[cell] < maxKeys[cell] ? ranks.length : 1);
  }

  private void allocateWork() {
    long valueCount = 0;
    long rankCount = 0;
    for (int cell = 0; cell < valueCounts.length; cell++) {
      valueCount += valueCounts[cell];
      rankCount += getMaxIntervalCount(cell);
    }
    long length =
        Math.min(
            valueCount,
            Math.clamp(rankCount * CANDIDATES_PER_RANK, UNRESERVED_WORK_LENGTH, MAX_WORK_LENGTH));
    for (; length > UNRESERVED_WORK_LENGTH; length = Math.max(UNRESERVED_WORK_LENGTH, length / 2)) {
      long bytes = (length - UNRESERVED_WORK_LENGTH) * WORK_ENTRY_BYTES;
      if (context.tryReserve(bytes)) {
        reservedBytes = bytes;
        break;
      }
    }
    work = new long[(int) length];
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

  private void measureCells() {
    Arrays.fill(minKeys, Long.MAX_VALUE);
    Arrays.fill(maxKeys, Long.MIN_VALUE);
    forEachSegment(
        segment -> {
          for (int row = 0; row < segment.rowCount; row++) {
            int cell = segment.cells[row];
            minKeys[cell] = Math.min(minKeys[cell], segment.keys[row]);
            maxKeys[cell] = Math.max(maxKeys[cell], segment.keys[row]);
            valueCounts[cell] += segment.repeatCounts[row];
          }
        });
  }

  private KeyIntervals createIntervals(int start, int end) {
    KeyIntervals intervals = new KeyIntervals(end - start, end - start);
    for (int cell = start; cell < end; cell++) {
      if (valueCounts[cell] > 0) {
        intervals.addInterval(minKeys[cell], maxKeys[cell], 0, valueCounts[cell]);
      }
      intervals.endCell(cell - start);
    }
    return intervals;
  }

  private KeyIntervals narrowIntervals(KeyIntervals intervals, int start, int end, int capacity) {
    countBuckets(intervals, start);
    KeyIntervals narrowed = new KeyIntervals(end - start, capacity);
    for (int index = 0; index < end - start; index++) {
      long valueCount = valueCounts[start + index];
      int rankCount = valueCount == 0 ? 0 : percentiles.listRanks(valueCount, ranks);
      int rankIndex = 0;
      for (int interval = intervals.starts[index]; rankIndex < rankCount; interval++) {
        int rankEnd = findRankEnd(intervals, interval, rankIndex, rankCount);
        keepBuckets(intervals, interval, rankIndex, rankEnd, narrowed);
        rankIndex = rankEnd;
      }
      narrowed.endCell(index);
    }
    return narrowed;
  }

  private void countBuckets(KeyIntervals intervals, int firstCell) {
    int openCount = 0;
    for (int interval = 0; interval < intervals.intervalCount; interval++) {
      openCount += intervals.isOpen(interval) ? 1 : 0;
    }
    int bucketBits = Integer.numberOfTrailingZeros(Integer.highestOneBit(work.length / openCount));
    int length = 0;
    for (int interval = 0; interval < intervals.intervalCount; interval++) {
      if (intervals.isOpen(interval)) {
        long width = intervals.highKeys[interval] - intervals.lowKeys[interval];
        intervals.shifts[interval] =
            (byte) Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(width) - bucketBits);
        intervals.offsets[interval] = length;
        length += 1 << bucketBits;
      }
    }
    long[] buckets = work;
    Arrays.fill(buckets, 0, length, 0);
    forEachSegment(
        segment -> {
          intervals.filterRows(segment, firstCell);
          for (int row = 0; row < segment.rowCount; row++) {
            int interval = segment.cells[row];
            long bucket =
                (segment.keys[row] - intervals.lowKeys[interval]) >>> intervals.shifts[interval];
            buckets[intervals.offsets[interval] + (int) bucket] += segment.repeatCounts[row];
          }
        });
  }

  /** Returns the index of the first of {@code ranks[start, end)} that is above the interval. */
  private int findRankEnd(KeyIntervals intervals, int interval, int start, int end) {
    while (start < end
        && ranks[start] < intervals.firstRanks[interval] + intervals.candidateCounts[interval]) {
      start++;
    }
    return start;
  }

  /** Adds to {@code narrowed} the buckets of an interval that contain {@code ranks[start, end)}. */
  private void keepBuckets(
      KeyIntervals intervals, int interval, int start, int end, KeyIntervals narrowed) {
    long highKey = intervals.highKeys[interval];
    long firstRank = intervals.firstRanks[interval];
    if (!intervals.isOpen(interval)) {
      narrowed.addInterval(highKey, highKey, firstRank, intervals.candidateCounts[interval]);
      return;
    }
    long bucketWidth = 1L << intervals.shifts[interval];
    long lowKey = intervals.lowKeys[interval];
    for (int bucket = intervals.offsets[interval]; start < end; bucket++) {
      long nextRank = firstRank + work[bucket];
      if (ranks[start] < nextRank) {
        boolean isLast = Long.compareUnsigned(bucketWidth, highKey - lowKey) > 0;
        narrowed.addInterval(
            lowKey, isLast ? highKey : lowKey + bucketWidth - 1, firstRank, work[bucket]);
        do {
          start++;
        } while (start < end && ranks[start] < nextRank);
      }
      firstRank = nextRank;
      lowKey += bucketWidth;
    }
  }

  /** Copies each open interval's candidates to the work array, from the interval's offset on. */
  private void gatherCandidates(KeyIntervals intervals, int firstCell) {
    int[] offsets = intervals.offsets;
    int length = 0;
    for (int interval = 0; interval < intervals.intervalCount; interval++) {
      length += intervals.isOpen(interval) ? (int) intervals.candidateCounts[interval] : 0;
      offsets[interval] = length;
    }
    if (length == 0) {
      return;
    }
    long[] candidates = work;
    forEachSegment(
        segment -> {
          intervals.filterRows(segment, firstCell);
          for (int row = 0; row < segment.rowCount; row++) {
            int repeatCount = segment.repeatCounts[row];
            do {
              candidates[--offsets[segment.cells[row]]] = segment.keys[row];
            } while (--repeatCount > 0);
          }
        });
  }

  private void finishCell(KeyIntervals intervals, int firstCell, int cell) {
    if (valueCounts[cell] == 0) {
      return;
    }
    int rankCount = percentiles.listRanks(valueCounts[cell], ranks);
    int rankIndex = 0;
    for (int interval = intervals.starts[cell - firstCell]; rankIndex < rankCount; interval++) {
      int rankEnd = findRankEnd(intervals, interval, rankIndex, rankCount);
      if (intervals.isOpen(interval)) {
        int start = intervals.offsets[interval];
        int end = start + (int) intervals.candidateCounts[interval];
        Quickselect.selectKeys(
            work, start, end, start - intervals.firstRanks[interval], ranks, rankIndex, rankEnd);
      }
      rankIndex = rankEnd;
    }
    percentiles.finishCell(
        cell, valueCounts[cell], rank -> getKey(intervals, cell - firstCell, rank));
  }

  private long getKey(KeyIntervals intervals, int cellIndex, long rank) {
    int interval = intervals.findInterval(cellIndex, intervals.firstRanks, rank);
    return intervals.isOpen(interval)
        ? work[intervals.offsets[interval] + (int) (rank - intervals.firstRanks[interval])]
        : intervals.lowKeys[interval];
  }
}
