package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorOperators;

/** The greatest key of a float32 {@link KeyField} in each cell: its maximum or minimum. */
final class FloatExtreme implements Accumulator {
  private static final int EMPTY = Integer.MIN_VALUE;

  private final KeyField field;
  private final int cellCount;
  private final int[] maxima;

  FloatExtreme(KeyField field, int cellCount) {
    this.field = field;
    this.cellCount = cellCount;
    maxima = new int[Groups.padToGroups(cellCount)];
    Arrays.fill(maxima, EMPTY);
  }

  @Override
  public void add(Workspace workspace) {
    Batch batch = workspace.getBatch();
    int[] keys = workspace.ints;
    field.encodeIntKeys(batch, keys);
    CellRuns runs = workspace.getRuns();
    if (runs.isListed()) {
      reduceRuns(runs.starts, runs.getRunCount(), keys);
      addKeys(runs.cells, keys, runs.getRunCount());
    } else {
      addKeys(batch.cells, keys, batch.count);
    }
  }

  /** Replaces {@code keys}, one per reading, with their maxima, one per run. */
  private static void reduceRuns(int[] starts, int runCount, int[] keys) {
    IntVector empty = IntVector.broadcast(INTS, EMPTY);
    IntVector lanes = IntVector.zero(INTS).addIndex(1);
    for (int run = 0; run < runCount; run++) {
      int index = starts[run];
      int end = starts[run + 1];
      int maximum = EMPTY;
      do {
        IntVector vector = IntVector.fromArray(INTS, keys, index);
        maximum =
            Math.max(
                maximum,
                empty.blend(vector, lanes.lt(end - index)).reduceLanes(VectorOperators.MAX));
        index += INT_LANES;
      } while (index < end);
      keys[run] = maximum;
    }
  }

  private void addKeys(int[] cells, int[] keys, int length) {
    int[] maxima = this.maxima;
    for (int first = 0; first < SCATTER_STRIDE; first++) {
      for (int index = first; index < length; index += SCATTER_STRIDE) {
        int cell = cells[index];
        maxima[cell] = Math.max(maxima[cell], keys[index]);
      }
    }
  }

  @Override
  public void mergeElements(Accumulator other) {
    int[] otherMaxima = ((FloatExtreme) other).maxima;
    for (int cell = 0; cell < maxima.length; cell++) {
      maxima[cell] = Math.max(maxima[cell], otherMaxima[cell]);
    }
  }

  @Override
  public int getElementCount() {
    return maxima.length;
  }

  @Override
  public int getElementBytes() {
    return Integer.BYTES;
  }

  @Override
  public long getOccupancy(int start) {
    return Groups.findOccupied(maxima, start, EMPTY);
  }

  @Override
  public void exportGroup(int start, long mask, ByteBuffer target) {
    Groups.exportElements(maxima, start, mask, target);
  }

  @Override
  public void importGroup(int start, long mask, ByteBuffer source) {
    for (; mask != 0; mask &= mask - 1) {
      int cell = start + Long.numberOfTrailingZeros(mask);
      maxima[cell] = Math.max(maxima[cell], source.getInt());
    }
  }

  @Override
  public VariableState getVariableState() {
    return VariableState.NONE;
  }

  ByteBuffer finishValues() {
    ByteBuffer result = Buffers.allocate((long) cellCount * Float.BYTES);
    for (int cell = 0; cell < cellCount; cell++) {
      field.putValue(result, cell, maxima[cell]);
    }
    return result;
  }
}
