package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;

import io.kelvin.core.Batch;
import jdk.incubator.vector.DoubleVector;

/**
 * Counts the readings of each cell whose input is not missing.
 *
 * @param input the index in {@link Batch#inputs}, or {@link #EVERY_READING}
 */
record CountIndexer(int input) implements CounterIndexer {
  static final int EVERY_READING = -1;

  @Override
  public int getCountersPerCell() {
    return 1;
  }

  @Override
  public void addBatch(Workspace workspace, Counters counters) {
    Batch batch = workspace.getBatch();
    CellRuns runs = workspace.getRuns();
    long[] amounts = workspace.getLongColumns(1)[0];
    if (input != EVERY_READING) {
      markPresentValues(batch.inputs[input], batch.count, amounts);
      if (runs.isListed()) {
        runs.sumByRun(amounts);
        counters.addToCounters(runs.cells, amounts, runs.getRunCount());
      } else {
        counters.addToCounters(batch.cells, amounts, batch.count);
      }
    } else if (runs.isListed()) {
      for (int run = 0; run < runs.getRunCount(); run++) {
        amounts[run] = runs.starts[run + 1] - runs.starts[run];
      }
      counters.addToCounters(runs.cells, amounts, runs.getRunCount());
    } else {
      counters.incrementCounters(batch.cells, batch.count);
    }
  }

  private static void markPresentValues(double[] values, int length, long[] amounts) {
    // The bits of Double.MIN_VALUE are the integer 1.
    DoubleVector ones = DoubleVector.broadcast(DOUBLES, Double.MIN_VALUE);
    DoubleVector zeros = DoubleVector.zero(DOUBLES);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      zeros.blend(ones, vector.eq(vector)).reinterpretAsLongs().intoArray(amounts, index);
    }
  }
}
