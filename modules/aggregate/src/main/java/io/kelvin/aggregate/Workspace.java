package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;

import io.kelvin.core.Batch;
import java.lang.ref.WeakReference;
import jdk.incubator.vector.DoubleVector;

/** One thread's current batch, and the scratch arrays that accumulators use to process it. */
final class Workspace {
  static final int LENGTH = Batch.CAPACITY + Batch.PADDING;
  private static final Batch EMPTY_BATCH = new Batch(new int[0], new double[0][]);
  private static final int NO_INPUT = -1;
  private static final ThreadLocal<Workspace> INSTANCES = ThreadLocal.withInitial(Workspace::new);

  final int[] ints = new int[LENGTH];
  final int[] secondInts = new int[LENGTH];
  final int[] thirdInts = new int[LENGTH];
  final short[] shorts = new short[LENGTH];
  final float[] floats = new float[LENGTH];
  final double[] doubles = new double[LENGTH];
  final double[] secondDoubles = new double[LENGTH];
  final long[] frameWords = new long[ColumnCodec.FRAME_LENGTH + ColumnCodec.PADDING];
  private final long[][] narrowLongColumns = new long[2][LENGTH];
  private long[][] longColumns = narrowLongColumns;

  // The arrays for many inputs take megabytes, so between batches they are held only weakly.
  private WeakReference<long[][]> wideLongColumns = new WeakReference<>(null);
  private WeakReference<Batch> rowBatch = new WeakReference<>(null);

  private final CellRuns runs = new CellRuns();
  private boolean areRunsCurrent;
  private int checkedInput;
  private boolean isCheckedInputMissing;
  private int accumulatorCount;
  private Batch batch = EMPTY_BATCH;

  static Workspace getForCurrentThread() {
    return INSTANCES.get();
  }

  void setBatch(Batch batch, int accumulatorCount) {
    this.accumulatorCount = accumulatorCount;
    this.batch = batch;
    areRunsCurrent = false;
    checkedInput = NO_INPUT;
  }

  void clearBatch() {
    batch = EMPTY_BATCH;
    longColumns = narrowLongColumns;
  }

  Batch getBatch() {
    return batch;
  }

  /** Returns whether a value is missing. A sum and its count share one pass over the input. */
  boolean hasMissingValue(int input) {
    if (!batch.mayBeMissing(input)) {
      return false;
    }
    if (input != checkedInput) {
      checkedInput = input;
      isCheckedInputMissing = containsNan(batch.getValues(input), batch.count);
    }
    return isCheckedInputMissing;
  }

  private static boolean containsNan(double[] values, int length) {
    int index = 0;
    for (; index < DOUBLES.loopBound(length); index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      if (!vector.eq(vector).allTrue()) {
        return true;
      }
    }
    while (index < length && !Double.isNaN(values[index])) {
      index++;
    }
    return index < length;
  }

  /** Returns the cell of each reading, or its slot if the block is sparse. */
  int[] getCells() {
    return areRunsCurrent ? runs.getReadingCells() : batch.cells;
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
