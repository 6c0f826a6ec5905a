package io.kelvin.aggregate;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds the most frequent key of every cell, with memory that is independent of the row count.
 *
 * <p>A pass counts the pairs of a cell and a key in a hash table. Once that is full, the rows of
 * further pairs are partitioned by their hash into stores, which can spill, and each is counted in
 * the same way. A row therefore takes a logarithmic number of passes.
 */
final class ModeSelector {
  private static final int SLOT_BITS = 15;
  private static final int MAX_PAIR_COUNT = 1 << (SLOT_BITS - 1);
  private static final int PARTITION_BITS = 4;
  private static final int ROWS_PER_SEGMENT = 512;

  private final PartialContext context;

  // The table. A slot with the count 0 is free.
  private final int[] slotCells = new int[1 << SLOT_BITS];
  private final long[] slotKeys = new long[1 << SLOT_BITS];
  private final long[] slotCounts = new long[1 << SLOT_BITS];
  private int pairCount;

  // By cell.
  private final long[] modeKeys;
  private final long[] modeCounts;

  private final KeyField field;

  ModeSelector(KeyField field, int cellCount, PartialContext context) {
    this.field = field;
    this.context = context;
    modeKeys = new long[cellCount];
    modeCounts = new long[cellCount];
  }

  ByteBuffer selectModes(SegmentStore store) {
    countStore(store, 0);
    ByteBuffer result =
        Buffers.allocateFilledResult(modeKeys.length, field.getDataType(), Double.NaN);
    for (int cell = 0; cell < modeKeys.length; cell++) {
      if (modeCounts[cell] > 0) {
        field.putValue(result, cell, modeKeys[cell]);
      }
    }
    return result;
  }

  private void countStore(SegmentStore store, int depth) {
    Partition[] partitions = new Partition[1 << PARTITION_BITS];
    Arrays.setAll(partitions, _ -> new Partition());
    try {
      store.forEachSegment(segment -> countRows(segment, depth, partitions));
      drainTable();
      Arrays.stream(partitions).forEach(Partition::releaseRows);
      for (Partition partition : partitions) {
        if (partition.store.getPieceCount() > 0) {
          countStore(partition.store, depth + 1);
        }
        partition.store.close();
      }
    } finally {
      Arrays.stream(partitions).forEach(partition -> partition.store.close());
    }
  }

  private void countRows(KeySegment segment, int depth, Partition[] partitions) {
    for (int row = 0; row < segment.rowCount; row++) {
      int cell = segment.cells[row];
      long key = segment.keys[row];
      long hash = mixBits(mixBits(key + depth) + cell);
      int slot = (int) (hash >>> (Long.SIZE - SLOT_BITS));
      while (slotCounts[slot] != 0 && (slotKeys[slot] != key || slotCells[slot] != cell)) {
        slot = (slot + 1) & (slotCounts.length - 1);
      }
      if (slotCounts[slot] == 0) {
        if (pairCount == MAX_PAIR_COUNT) {
          partitions[(int) hash & (partitions.length - 1)].addRow(segment, row);
          continue;
        }
        pairCount++;
        slotCells[slot] = cell;
        slotKeys[slot] = key;
      }
      slotCounts[slot] += segment.repeatCounts[row];
    }
  }

  private static long mixBits(long bits) {
    long product = (bits ^ (bits >>> 32)) * 0x9e3779b97f4a7c15L;
    return product ^ (product >>> 32);
  }

  /** Every row of a pair in the table has been counted there. */
  private void drainTable() {
    for (int slot = 0; slot < slotCounts.length; slot++) {
      int cell = slotCells[slot];
      long count = slotCounts[slot];
      if (count > modeCounts[cell]
          || (count == modeCounts[cell] && slotKeys[slot] < modeKeys[cell])) {
        modeCounts[cell] = count;
        modeKeys[cell] = slotKeys[slot];
      }
      slotCounts[slot] = 0;
    }
    pairCount = 0;
  }

  private final class Partition {
    final SegmentStore store = new SegmentStore(context);
    private @Nullable KeySegment rows;

    void addRow(KeySegment source, int row) {
      if (rows == null) {
        rows = new KeySegment(ROWS_PER_SEGMENT);
      }
      rows.cells[rows.rowCount] = source.cells[row];
      rows.keys[rows.rowCount] = source.keys[row];
      rows.repeatCounts[rows.rowCount++] = source.repeatCounts[row];
      if (rows.rowCount == ROWS_PER_SEGMENT) {
        flushRows(rows);
      }
    }

    void releaseRows() {
      if (rows != null && rows.rowCount > 0) {
        flushRows(rows);
      }
      rows = null;
    }

    private void flushRows(KeySegment segment) {
      store.importPiece(segment.encodeRows(field, /* hasRepeatCounts= */ true));
      segment.rowCount = 0;
    }
  }
}
