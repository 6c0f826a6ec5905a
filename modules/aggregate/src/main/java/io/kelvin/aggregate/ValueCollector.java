package io.kelvin.aggregate;

import io.kelvin.core.Aggregate;
import java.nio.ByteBuffer;
import java.util.List;

/** Keeps every value of an input with its cell, for exact percentiles. It has no elements. */
final class ValueCollector implements Accumulator {
  private final KeyField field;
  private int cellCount;
  private final PartialContext context;
  private final SegmentStore store;

  ValueCollector(KeyField field, int cellCount, PartialContext context) {
    this.field = field;
    this.cellCount = cellCount;
    this.context = context;
    store = new SegmentStore(context);
  }

  @Override
  public void add(Workspace workspace) {
    ByteBuffer segment = KeySegment.getForCurrentThread().encodeBatch(workspace.getBatch(), field);
    if (segment.hasRemaining()) {
      store.importPiece(segment);
    }
  }

  /** Returns one dense array per entry of {@code percentiles}. */
  ByteBuffer[] finishPercentiles(List<Aggregate.Percentile> percentiles) {
    PercentileSelector selector = new PercentileSelector(percentiles, field, cellCount);
    new RankSelector(store, selector, cellCount, context).selectRanks();
    return selector.getResults();
  }

  @Override
  public VariableState getVariableState() {
    return store;
  }

  @Override
  public int getElementCount() {
    return 0;
  }

  @Override
  public void extendCells(int newCellCount) {
    cellCount = newCellCount;
  }

  @Override
  public void releaseElements() {}

  @Override
  public int getElementBytes() {
    return 0;
  }

  @Override
  public long getOccupancy(int start) {
    throw new IndexOutOfBoundsException(start);
  }

  @Override
  public void gatherElements(int[] elements, int length, long[][] columns) {
    throw new IndexOutOfBoundsException(elements[0]);
  }

  @Override
  public void mergeElements(int[] elements, int length, long[][] columns) {
    throw new IndexOutOfBoundsException(elements[0]);
  }
}
