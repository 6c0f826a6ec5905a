package io.kelvin.aggregate;

import io.kelvin.core.DataType;
import java.nio.ByteBuffer;

/**
 * Narrow counters that move their value to an {@link OverflowTable} before they can wrap around.
 *
 * <p>Between updates no counter has its sign bit set. An update adds less than half the range, so
 * its inner loop only collects the sign bits, and a separate pass handles the rare overflow.
 */
abstract sealed class Counters implements Accumulator permits IntCounters, ShortCounters {
  /** The number of counters from {@link #getElementCount} on, whose increments are discarded. */
  static final int DISCARD_COUNT = 64;

  final OverflowTable overflow;
  private final CounterIndexer indexer;
  private final int counterCount;

  Counters(CounterIndexer indexer, int cellCount, PartialContext context) {
    this.indexer = indexer;
    counterCount = Math.multiplyExact(cellCount, indexer.getCountersPerCell());
    overflow = new OverflowTable(context);
  }

  @Override
  public final void add(Workspace workspace) {
    indexer.addBatch(workspace, this);
  }

  /** Adds 1 to each of the counters {@code indices[0..length)}. */
  abstract void incrementCounters(int[] indices, int length);

  /** Adds {@code amounts[i]} to counter {@code indices[i]}; the amounts total at most one batch. */
  abstract void addToCounters(int[] indices, long[] amounts, int length);

  /** Returns a counter's value without the part in {@link #overflow}. */
  abstract int getNarrowCount(int index);

  /** Writes the first {@code length} values of {@link #getNarrowCount} as int32. */
  abstract void writeNarrowCounts(ByteBuffer target, int length);

  final long getCount(int index) {
    return getNarrowCount(index) + (overflow.containsElement(index) ? overflow.getCount(index) : 0);
  }

  final ByteBuffer finishCounts(DataType dataType) {
    ByteBuffer result = Buffers.allocate((long) counterCount * dataType.getByteCount());
    if (dataType == DataType.UINT32) {
      writeNarrowCounts(result, counterCount);
      overflow.forEachElement(index -> result.putInt(index * Integer.BYTES, getUint32Count(index)));
    } else {
      for (int index = 0; index < counterCount; index++) {
        result.putLong(index * Long.BYTES, getNarrowCount(index));
      }
      overflow.forEachElement(index -> result.putLong(index * Long.BYTES, getCount(index)));
    }
    return result;
  }

  private int getUint32Count(int index) {
    long count = getCount(index);
    if (count >>> Integer.SIZE != 0) {
      throw new IllegalStateException("count " + count + " exceeds the dataset's reading count");
    }
    return (int) count;
  }

  @Override
  public final int getElementCount() {
    return Accumulator.padToGroups(counterCount);
  }

  @Override
  public final VariableState getVariableState() {
    return overflow;
  }
}
