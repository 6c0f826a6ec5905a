package io.kelvin.aggregate;

import io.kelvin.core.DataType;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Computes each cell's least-squares line in rational arithmetic, and rounds each result once.
 *
 * @param moments for each of x, y, xx, xy and yy, the accumulators whose sums add up to its sum
 */
record RegressionCalculator(Counters counters, List<List<SumAccumulator>> moments) {
  static final int ARRAY_COUNT = 3;

  /** Returns the slopes, the intercepts and the squared correlations. */
  ByteBuffer[] finishCells() {
    int cellCount = moments.getFirst().getFirst().cellCount;
    ByteBuffer[] results = new ByteBuffer[ARRAY_COUNT];
    Arrays.setAll(
        results, _ -> Buffers.allocateFilledResult(cellCount, DataType.FLOAT64, Double.NaN));
    for (int cell = 0; cell < cellCount; cell++) {
      if (counters.getCount(cell) > 1) {
        finishCell(cell, results);
      }
    }
    return results;
  }

  private void finishCell(int cell, ByteBuffer[] results) {
    ExactNumber count = ExactNumber.valueOf(counters.getCount(cell), 0);
    ExactNumber[] sums = new ExactNumber[moments.size()];
    Arrays.setAll(sums, moment -> SumAccumulator.addExactSums(moments.get(moment), cell));
    ExactNumber x = sums[0];
    ExactNumber y = sums[1];
    // The sums of products of deviations, times the count.
    ExactNumber xx = count.multiply(sums[2]).subtract(x.multiply(x));
    ExactNumber xy = count.multiply(sums[3]).subtract(x.multiply(y));
    ExactNumber yy = count.multiply(sums[4]).subtract(y.multiply(y));
    int offset = cell * Double.BYTES;
    results[0].putDouble(offset, divideNumbers(xy, xx));
    results[1].putDouble(
        offset, divideNumbers(y.multiply(sums[2]).subtract(x.multiply(sums[3])), xx));
    results[2].putDouble(offset, divideNumbers(xy.multiply(xy), xx.multiply(yy)));
  }

  /** {@code divisor} is not negative; for 0 the result is NaN. */
  private static double divideNumbers(ExactNumber dividend, ExactNumber divisor) {
    if (divisor.mantissa().signum() == 0) {
      return Double.NaN;
    }
    return new ExactNumber(dividend.mantissa(), dividend.exponent() - divisor.exponent())
            .divideToDouble(divisor.mantissa())
        + 0.0;
  }
}
