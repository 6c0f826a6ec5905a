package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import java.nio.ByteBuffer;

/** The greatest key of a float32 {@link KeyField} in each cell: its maximum or minimum. */
final class FloatExtreme implements Accumulator {
  private static final int EMPTY = Integer.MIN_VALUE;

  private final KeyField field;
  private int cellCount;
  private int[] maxima;

  FloatExtreme(KeyField field, int cellCount) {
    this.field = field;
    this.cellCount = cellCount;
    maxima = ArrayPool.allocateInts(Groups.padToGroups(cellCount), EMPTY);
  }

  @Override
  public void add(Workspace workspace) {
    Batch batch = workspace.getBatch();
    int[] keys = workspace.ints;
    field.encodeIntKeys(batch, keys);
    CellRuns runs = workspace.getRuns();
    runs.maximizeByRun(keys);
    scatterKeys(runs.getCells(), keys, runs.getRunCount());
  }

  private void scatterKeys(int[] cells, int[] keys, int length) {
    int[] maxima = this.maxima;
    for (int first = 0; first < SCATTER_STRIDE; first++) {
      for (int index = first; index < length; index += SCATTER_STRIDE) {
        int cell = cells[index];
        maxima[cell] = Math.max(maxima[cell], keys[index]);
      }
    }
  }

  @Override
  public int getElementCount() {
    return maxima.length;
  }

  @Override
  public void extendCells(int newCellCount) {
    cellCount = newCellCount;
    maxima = ArrayPool.extendInts(maxima, newCellCount, EMPTY);
  }

  @Override
  public void releaseElements() {
    ArrayPool.releaseArray(maxima);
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
  public void gatherElements(int[] elements, int length, long[][] columns) {
    long[] column = columns[0];
    for (int index = 0; index < length; index++) {
      column[index] = maxima[elements[index]];
    }
  }

  @Override
  public void mergeElements(int[] elements, int length, long[][] columns) {
    long[] column = columns[0];
    for (int index = 0; index < length; index++) {
      maxima[elements[index]] = Math.max(maxima[elements[index]], (int) column[index]);
    }
  }

  @Override
  public VariableState getVariableState() {
    return VariableState.NONE;
  }

  ByteBuffer finishValues() {
    return Buffers.createFloatResult(
        cellCount, (start, length, values) -> field.decodeIntKeys(maxima, start, length, values));
  }
}
