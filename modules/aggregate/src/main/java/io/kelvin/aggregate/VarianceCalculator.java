package io.kelvin.aggregate;

import static io.kelvin.aggregate.DoubleDoubleSum.getSumError;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Rounds the exact variance {@code (n * sum(x^2) - sum(x)^2) / (n * (n - ddof))} once.
 *
 * @param squareSums accumulators whose sums add up to the sum of squares
 */
record VarianceCalculator(
    Counters counters, SumAccumulator sums, List<SumAccumulator> squareSums, long ddof) {
  /** Up to this count, the denominator is exact as a double. */
  private static final long MAX_ESTIMATED_COUNT = 1L << 26;

  /** Sums of squares in this range keep every step of the estimate far from the float64 limits. */
  private static final double MIN_ESTIMATED_SQUARES = 0x1p-600;

  private static final double MAX_ESTIMATED_SQUARES = 0x1p600;

  /**
   * Bounds the estimate's error, relative to {@code n * sum(x^2)}. It has about a dozen roundings,
   * each of a term below 2^-50 of that product.
   */
  private static final double RELATIVE_ERROR_BOUND = 0x1p-96;

  ByteBuffer finishCells(boolean isStandardDeviation) {
    ByteBuffer result = Buffers.allocateResult((long) sums.cellCount * Double.BYTES);
    for (int cell = 0; cell < sums.cellCount; cell++) {
      long count = counters.getCount(cell);
      double value = Double.NaN;
      if (count > ddof) {
        double variance = count == 1 ? 0 : estimateVariance(cell, count);
        variance = Double.isNaN(variance) ? computeExactVariance(cell, count) : variance;
        value = isStandardDeviation ? Math.sqrt(variance) : variance;
      }
      result.putDouble(cell * Double.BYTES, value);
    }
    return result;
  }

  /** Returns the variance if double-double arithmetic determines its rounding, and else NaN. */
  private double estimateVariance(int cell, long count) {
    if (count > MAX_ESTIMATED_COUNT || sums.overflow.containsElement(cell)) {
      return Double.NaN;
    }
    double squares = 0;
    double squaresLow = 0;
    for (SumAccumulator part : squareSums) {
      if (part.overflow.containsElement(cell)) {
        return Double.NaN;
      }
      double rounded = part.getRoundedElement(cell);
      squaresLow += getSumError(squares, rounded, squares + rounded) + part.getRoundingError(cell);
      squares += rounded;
    }
    if (squares < MIN_ESTIMATED_SQUARES || squares > MAX_ESTIMATED_SQUARES) {
      return squares == 0 ? 0 : Double.NaN;
    }
    double readingCount = (double) count;
    double sum = sums.getRoundedElement(cell);
    double left = readingCount * squares;
    double leftLow = Math.fma(readingCount, squares, -left) + readingCount * squaresLow;
    double right = sum * sum;
    double rightLow = Math.fma(sum, sum, -right) + 2 * sum * sums.getRoundingError(cell);
    double numerator = left - right;
    double numeratorLow = getSumError(left, -right, numerator) + (leftLow - rightLow);

    double denominator = (double) (count * (count - ddof));
    double quotient = numerator / denominator;
    double quotientLow = (Math.fma(-quotient, denominator, numerator) + numeratorLow) / denominator;
    double errorBound = left * RELATIVE_ERROR_BOUND / denominator;
    double lower = quotient + (quotientLow - errorBound);
    return lower == quotient + (quotientLow + errorBound) ? lower : Double.NaN;
  }

  private double computeExactVariance(int cell, long count) {
    ExactNumber squares = ExactNumber.ZERO;
    for (SumAccumulator part : squareSums) {
      squares = squares.add(part.getExactSum(cell));
    }
    ExactNumber sum = sums.getExactSum(cell);
    return squares
        .multiply(ExactNumber.valueOf(count, 0))
        .subtract(sum.multiply(sum))
        .divideToDouble(BigInteger.valueOf(count).multiply(BigInteger.valueOf(count - ddof)));
  }
}
