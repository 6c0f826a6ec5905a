package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;

import io.kelvin.core.Batch;
import jdk.incubator.vector.DoubleVector;

/**
 * Counts the readings of each cell whose input is not missing, in 32-bit counters.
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
    int[] amounts = workspace.ints;
    if (input != EVERY_READING && workspace.hasMissingValue(input)) {
      long[] terms = workspace.getLongColumns(1)[0];
      markPresentValues(batch.getValues(input), batch.count, terms);
      runs.sumByRun(terms);
      for (int run = 0; run < runs.getRunCount(); run++) {
        amounts[run] = (int) terms[run];
      }
    } else if (runs.isListed()) {
      runs.computeLengths(amounts);
    } else {
      counters.scatterIncrements(workspace.getCells(), batch.count);
      return;
    }
    counters.scatterAmounts(runs.getCells(), amounts, runs.getRunCount());
  }

  private static void markPresentValues(double[] values, int length, long[] terms) {
    // The bits of Double.MIN_VALUE are the integer 1.
    DoubleVector ones = DoubleVector.broadcast(DOUBLES, Double.MIN_VALUE);
    DoubleVector zeros = DoubleVector.zero(DOUBLES);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      zeros.blend(ones, vector.eq(vector)).reinterpretAsLongs().intoArray(terms, index);
    }
  }
}
