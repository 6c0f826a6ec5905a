package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.HALF_INTS;

import io.kelvin.core.Batch;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Counts each value in [low, high] in the counter {@code cell * binCount + bin}. */
record HistogramIndexer(int input, double low, double high, int binCount)
    implements CounterIndexer {
  /** Adding this to an integer of small magnitude leaves the integer in the low 32 bits. */
  private static final double INTEGER_BIAS = 0x1.8p52;

  @Override
  public int getCountersPerCell() {
    return binCount;
  }

  @Override
  public void addBatch(Workspace workspace, Counters counters) {
    Batch batch = workspace.getBatch();
    int length = computeIndices(batch, counters.getElementCount(), workspace.ints);
    counters.incrementCounters(workspace.ints, length);
  }

  /**
   * Writes a counter index per reading, and returns how many it wrote. A reading without a bin gets
   * one of the counters from {@code discardStart} on, and a whole vector of them is left out.
   */
  private int computeIndices(Batch batch, int discardStart, int[] indices) {
    double[] values = batch.inputs[input];
    int[] cells = batch.cells;
    int count = batch.count;
    double scale = binCount / (high - low);
    DoubleVector lastBin = DoubleVector.broadcast(DOUBLES, (double) (binCount - 1));
    DoubleVector noBin = DoubleVector.broadcast(DOUBLES, INTEGER_BIAS - 1);
    IntVector discardIndices = IntVector.broadcast(HALF_INTS, discardStart).addIndex(1);
    int length = 0;
    int lastLength = 0;
    for (int index = 0; index < count; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      VectorMask<Double> hasBin =
          vector.compare(VectorOperators.GE, low).and(vector.compare(VectorOperators.LE, high));
      DoubleVector position = vector.sub(low).mul(scale);
      position = lastBin.blend(position, position.lt(lastBin));
      DoubleVector nearest = position.add(INTEGER_BIAS);
      DoubleVector floor = nearest.blend(nearest.sub(1), position.lt(nearest.sub(INTEGER_BIAS)));
      IntVector bins =
          (IntVector)
              noBin
                  .blend(floor, hasBin)
                  .reinterpretAsLongs()
                  .convertShape(VectorOperators.L2I, HALF_INTS, 0);
      IntVector.fromArray(HALF_INTS, cells, index)
          .mul(binCount)
          .add(bins)
          .blend(discardIndices, bins.lt(0))
          .intoArray(indices, length);
      lastLength = ((int) -hasBin.toLong() >> (Integer.SIZE - 1)) & DOUBLE_LANES;
      length += lastLength;
    }
    return length - Math.min(lastLength, -count & (DOUBLE_LANES - 1));
  }
}
