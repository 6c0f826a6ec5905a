package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;
import static io.kelvin.aggregate.Species.HALF_INTS;
import static io.kelvin.aggregate.Species.INTS;
import static io.kelvin.aggregate.Species.INT_LANES;

import io.kelvin.core.Batch;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.VectorMask;
import jdk.incubator.vector.VectorOperators;

/** Counts each value in [low, high] in the counter {@code cell * binCount + bin}. */
record HistogramIndexer(
    int input,
    double low,
    double high,
    int binCount,
    double toleranceBins,
    LazyFloat32Bins lazyBins)
    implements CounterIndexer {
  /** Adding this to a number of small magnitude leaves the nearest integer in the low 32 bits. */
  private static final double INTEGER_BIAS = 0x1.8p52;

  HistogramIndexer(int input, double low, double high, int binCount, double toleranceBins) {
    this(
        input,
        low,
        high,
        binCount,
        toleranceBins,
        new LazyFloat32Bins(low, high, binCount, toleranceBins));
  }

  @Override
  public int getCountersPerCell() {
    return binCount;
  }

  @Override
  public void addBatch(Workspace workspace, Counters counters) {
    Batch batch = workspace.getBatch();
    float[] floats = batch.getFloats(input);
    Float32Bins float32Bins = floats == null ? null : lazyBins.findBins();
    if (floats != null && float32Bins != null) {
      float32Bins.computeBins(floats, batch.count, workspace.ints);
    } else {
      computeBins(batch.getValues(input), batch.count, workspace.ints);
    }
    locateCounters(
        workspace.getCells(),
        batch.count,
        counters.getPackingLog2(),
        workspace.ints,
        workspace.secondInts);
    counters.scatterAmounts(workspace.ints, workspace.secondInts, batch.count);
  }

  /** Writes each value's bin: {@code binCount} may stand for the last one, and -1 means none. */
  private void computeBins(double[] values, int length, int[] bins) {
    double scale = binCount / (high - low);
    DoubleVector noBin = DoubleVector.broadcast(DOUBLES, INTEGER_BIAS - 1);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector vector = DoubleVector.fromArray(DOUBLES, values, index);
      VectorMask<Double> hasBin =
          vector.compare(VectorOperators.GE, low).and(vector.compare(VectorOperators.LE, high));
      DoubleVector position = vector.sub(low).mul(scale).add(toleranceBins);
      DoubleVector nearest = position.add(INTEGER_BIAS);
      DoubleVector floor = nearest.blend(nearest.sub(1), position.lt(nearest.sub(INTEGER_BIAS)));
      noBin
          .blend(floor, hasBin)
          .reinterpretAsLongs()
          .convertShape(VectorOperators.L2I, HALF_INTS, 0)
          .reinterpretAsInts()
          .intoArray(bins, index);
    }
  }

  /** Replaces each bin with the index of its word, and writes the amount to add to that word. */
  private void locateCounters(int[] cells, int count, int packingLog2, int[] bins, int[] amounts) {
    IntVector ones = IntVector.broadcast(INTS, 1);
    for (int index = 0; index < count; index += INT_LANES) {
      IntVector bin = IntVector.fromArray(INTS, bins, index);
      IntVector counter =
          IntVector.fromArray(INTS, cells, index).mul(binCount).add(bin.max(0).min(binCount - 1));
      counter.lanewise(VectorOperators.LSHR, packingLog2).intoArray(bins, index);
      ones.blend(1 << Short.SIZE, counter.and(packingLog2).eq(1))
          .blend(0, bin.lt(0))
          .intoArray(amounts, index);
    }
  }
}
