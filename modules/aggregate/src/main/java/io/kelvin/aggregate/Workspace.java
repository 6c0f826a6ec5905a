package io.kelvin.aggregate;

import io.kelvin.core.Batch;
import java.lang.ref.WeakReference;

/** One thread's current batch, and the scratch arrays that accumulators use to process it. */
final class Workspace {
  static final int LENGTH = Batch.CAPACITY + Batch.PADDING;
  private static final Batch EMPTY_BATCH = new Batch(new int[0], new double[0][]);
  private static final ThreadLocal<Workspace> INSTANCES = ThreadLocal.withInitial(Workspace::new);

  final int[] ints = new int[LENGTH];
  final int[] secondInts = new int[LENGTH];
  final short[] shorts = new short[LENGTH];
  final float[] floats = new float[LENGTH];
  final double[] doubles = new double[LENGTH];
  private final long[][] narrowLongColumns = new long[2][LENGTH];
  private long[][] longColumns = narrowLongColumns;

  // The arrays for many inputs take megabytes, so between batches they are held only weakly.
  private WeakReference<long[][]> wideLongColumns = new WeakReference<>(null);
  private WeakReference<Batch> rowBatch = new WeakReference<>(null);

  private final CellRuns runs = new CellRuns();
  private boolean areRunsCurrent;
  private int accumulatorCount;
  private Batch batch = EMPTY_BATCH;

  static Workspace getForCurrentThread() {
    return INSTANCES.get();
  }

  void setBatch(Batch batch, int accumulatorCount) {
    this.accumulatorCount = accumulatorCount;
    this.batch = batch;
    areRunsCurrent = false;
  }

  void clearBatch() {
    batch = EMPTY_BATCH;
    longColumns = narrowLongColumns;
  }

  Batch getBatch() {
    return batch;
  }

  /** Returns the runs of the current batch, which are found once for all accumulators. */
  CellRuns getRuns() {
    if (!areRunsCurrent) {
      runs.findRuns(batch.cells, batch.count, accumulatorCount);
      areRunsCurrent = true;
    }
    return runs;
  }

  /** Returns at least {@code columnCount} scratch columns. */
  long[][] getLongColumns(int columnCount) {
    if (longColumns.length < columnCount) {
      long[][] columns = wideLongColumns.get();
      if (columns == null || columns.length < columnCount) {
        columns = new long[columnCount][LENGTH];
        wideLongColumns = new WeakReference<>(columns);
      }
      longColumns = columns;
    }
    return longColumns;
  }

  /** Returns a batch with at least {@code inputCount} inputs, to decode rows into. */
  Batch getRowBatch(int inputCount) {
    Batch rows = rowBatch.get();
    if (rows == null || rows.inputs.length < inputCount) {
      rows = new Batch(inputCount);
      rowBatch = new WeakReference<>(rows);
    }
    return rows;
  }
}
