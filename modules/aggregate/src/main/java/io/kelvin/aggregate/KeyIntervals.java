package io.kelvin.aggregate;

/**
 * For each of a range of cells, the disjoint, ascending intervals of keys that contain its required
 * ranks. A row whose key is in one of them is a candidate.
 */
final class KeyIntervals {
  /** The memory of one interval. */
  static final int INTERVAL_BYTES = 4 * Long.BYTES + Integer.BYTES + 1;

  /** The bounds of each interval, inclusive. */
  final long[] lowKeys;

  final long[] highKeys;

  /** The number of the cell's values that lie below each interval, and in it. */
  final long[] firstRanks;

  final long[] candidateCounts;

  /** Each interval's position in the work array. */
  final int[] offsets;

  /** The base-2 logarithm of the width of each interval's buckets. */
  final byte[] shifts;

  /**
   * The index of each cell's first interval, relative to the range's first cell; then the count.
   */
  final int[] starts;

  int intervalCount;

  /** Whether a cell has more than one interval. */
  private boolean hasSplitCells;

  KeyIntervals(int cellCount, int capacity) {
    lowKeys = new long[capacity];
    highKeys = new long[capacity];
    firstRanks = new long[capacity];
    candidateCounts = new long[capacity];
    offsets = new int[capacity];
    shifts = new byte[capacity];
    starts = new int[cellCount + 1];
  }

  void addInterval(long lowKey, long highKey, long firstRank, long candidateCount) {
    lowKeys[intervalCount] = lowKey;
    highKeys[intervalCount] = highKey;
    firstRanks[intervalCount] = firstRank;
    candidateCounts[intervalCount++] = candidateCount;
  }

  /** Assigns to {@code cell} the intervals that were added since the cell before it ended. */
  void endCell(int cell) {
    starts[cell + 1] = intervalCount;
    hasSplitCells |= intervalCount - starts[cell] > 1;
  }

  /** Returns whether the interval has more than one key. */
  boolean isOpen(int interval) {
    return lowKeys[interval] < highKeys[interval];
  }

  long countOpenCandidates() {
    long total = 0;
    for (int interval = 0; interval < intervalCount; interval++) {
      total += isOpen(interval) ? candidateCounts[interval] : 0;
    }
    return total;
  }

  /**
   * Returns the last interval of {@code cell} whose entry in {@code bounds} is at most {@code
   * value}, or else its first.
   */
  int findInterval(int cell, long[] bounds, long value) {
    int interval = starts[cell];
    for (int length = starts[cell + 1] - interval; length > 1; length -= length >> 1) {
      int half = length >> 1;
      interval += half & (Quickselect.isLess(value, bounds[interval + half]) - 1);
    }
    return interval;
  }

  /**
   * Keeps the rows that are candidates of an open interval, and replaces their cells with those
   * intervals.
   */
  void filterRows(KeySegment segment, int firstCell) {
    int[] cells = segment.cells;
    long[] keys = segment.keys;
    char[] repeatCounts = segment.repeatCounts;
    int[] starts = this.starts;
    long[] lowKeys = this.lowKeys;
    long[] highKeys = this.highKeys;
    int keptCount = 0;
    for (int row = 0, rowCount = segment.rowCount; row < rowCount; row++) {
      int cell = cells[row] - firstCell;
      if (Integer.compareUnsigned(cell, starts.length - 1) >= 0) {
        continue;
      }
      // One unsigned comparison tests both ends, so the branch is predictable in late passes.
      long lowKey = lowKeys[starts[cell]];
      long width = highKeys[starts[cell + 1] - 1] - lowKey;
      if (Long.compareUnsigned(keys[row] - lowKey, width) <= 0 && width != 0) {
        cells[keptCount] = hasSplitCells ? cell : starts[cell];
        keys[keptCount] = keys[row];
        repeatCounts[keptCount++] = repeatCounts[row];
      }
    }
    segment.rowCount = keptCount;
    if (hasSplitCells) {
      searchIntervals(segment);
    }
  }

  private void searchIntervals(KeySegment segment) {
    int keptCount = 0;
    for (int row = 0; row < segment.rowCount; row++) {
      long key = segment.keys[row];
      int interval = findInterval(segment.cells[row], lowKeys, key);
      if (key <= highKeys[interval] && isOpen(interval)) {
        segment.cells[keptCount] = interval;
        segment.keys[keptCount] = key;
        segment.repeatCounts[keptCount++] = segment.repeatCounts[row];
      }
    }
    segment.rowCount = keptCount;
  }
}
