package io.kelvin.aggregate;

import static io.kelvin.aggregate.DoubleDoubleSum.getSumError;

import java.nio.ByteBuffer;
import java.util.List;

/**
 * Rounds each cell's exact sum of products once.
 *
 * @param parts the sums of {@link SumTerm#PRODUCT} and, unless those are exact, of {@link
 *     SumTerm#PRODUCT_ERROR}
 */
record ProductSums(List<SumAccumulator> parts) {
  /** Bounds the error of three additions, relative to the sum of their operands' magnitudes. */
  private static final double RELATIVE_ERROR_BOUND = 0x1p-50;

  ByteBuffer finishSums() {
    if (parts.size() == 1) {
      return parts.getFirst().finishSums();
    }
    int cellCount = parts.getFirst().cellCount;
    ByteBuffer result = Buffers.allocateResult((long) cellCount * Double.BYTES);
    for (int cell = 0; cell < cellCount; cell++) {
      result.putDouble(cell * Double.BYTES, roundSum(parts.getFirst(), parts.getLast(), cell));
    }
    return result;
  }

  /** Returns the quotient of the rounded sums per cell, or NaN where any of them is not finite. */
  ByteBuffer finishMeans(SumAccumulator weights) {
    ByteBuffer result = finishSums();
    ByteBuffer weightSums = weights.finishSums();
    for (int offset = 0; offset < weights.cellCount * Double.BYTES; offset += Double.BYTES) {
      double weightSum = weightSums.getDouble(offset);
      double mean = result.getDouble(offset) / weightSum + 0.0;
      result.putDouble(
          offset, Double.isFinite(mean) && Double.isFinite(weightSum) ? mean : Double.NaN);
    }
    AccumulatorLayout.releaseResults(new ByteBuffer[] {weightSums});
    return result;
  }

  private static double roundSum(SumAccumulator products, SumAccumulator errors, int cell) {
    if (!products.overflow.containsElement(cell) && !errors.overflow.containsElement(cell)) {
      double productSum = products.getRoundedElement(cell);
      double errorSum = errors.getRoundedElement(cell);
      double high = productSum + errorSum;
      double highError = getSumError(productSum, errorSum, high);
      double productLow = products.getRoundingError(cell);
      double errorLow = errors.getRoundingError(cell);
      double low = highError + productLow + errorLow;
      double errorBound =
          (Math.abs(highError) + Math.abs(productLow) + Math.abs(errorLow)) * RELATIVE_ERROR_BOUND;
      double lower = high + (low - errorBound);
      if (lower == high + (low + errorBound)) {
        return lower + 0.0;
      }
    }
    return products.getExactSum(cell).add(errors.getExactSum(cell)).roundToDouble();
  }
}
