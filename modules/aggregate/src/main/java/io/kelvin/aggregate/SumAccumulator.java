package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;

import java.nio.ByteBuffer;
import jdk.incubator.vector.DoubleVector;

/** Exact sums: a cell's sum is that of its compact element and its overflow. */
abstract sealed class SumAccumulator implements Accumulator permits FixedPointSum, DoubleDoubleSum {
  final OverflowTable overflow;
  int cellCount;

  SumAccumulator(int cellCount, PartialContext context) {
    this.cellCount = cellCount;
    overflow = new OverflowTable(context);
  }

  /** Returns the cell's element, rounded to the nearest double. */
  abstract double getRoundedElement(int cell);

  /** Writes {@link #getRoundedElement} of {@code length} cells from {@code start} on. */
  abstract void roundElements(int start, int length, double[] values);

  /** Returns the cell's element minus {@link #getRoundedElement}, which a double holds exactly. */
  abstract double getRoundingError(int cell);

  abstract ExactNumber getExactElement(int cell);

  final ExactNumber getExactSum(int cell) {
    return getExactElement(cell).add(overflow.getSum(cell));
  }

  final ByteBuffer finishSums() {
    ByteBuffer result = Buffers.createDoubleResult(cellCount, this::roundElements);
    overflow.forEachElement(
        cell -> result.putDouble(cell * Double.BYTES, getExactSum(cell).roundToDouble()));
    return result;
  }

  /** Returns sum / count per cell, or NaN where that is not finite. */
  final ByteBuffer finishMeans(Counters counters) {
    ByteBuffer sums = finishSums();
    double[] counts = Workspace.getForCurrentThread().secondDoubles;
    ByteBuffer result =
        Buffers.createDoubleResult(
            cellCount,
            (start, length, values) -> {
              sums.asDoubleBuffer().get(start, values, 0, length);
              counters.getCounts(start, length, counts);
              computeMeans(values, counts, length);
            });
    AccumulatorLayout.releaseResults(new ByteBuffer[] {sums});
    return result;
  }

  private static void computeMeans(double[] sums, double[] counts, int length) {
    DoubleVector missing = DoubleVector.broadcast(DOUBLES, Double.NaN);
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      // Adding 0.0 turns a quotient that underflowed to -0.0 into 0.0.
      DoubleVector mean =
          DoubleVector.fromArray(DOUBLES, sums, index)
              .div(DoubleVector.fromArray(DOUBLES, counts, index))
              .add(0.0);
      missing.blend(mean, mean.abs().lt(Double.POSITIVE_INFINITY)).intoArray(sums, index);
    }
  }

  @Override
  public final int getElementCount() {
    return Groups.padToGroups(cellCount);
  }

  @Override
  public final VariableState getVariableState() {
    return overflow;
  }
}
