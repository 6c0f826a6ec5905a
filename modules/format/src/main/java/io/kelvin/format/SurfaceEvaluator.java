package io.kelvin.format;

import static io.kelvin.format.ColumnDecoder.MAX_PAGE_LENGTH;
import static io.kelvin.format.ColumnDecoder.OUTPUT_LENGTH;
import static io.kelvin.format.CoordinateQuantizer.ROUNDING_ADDEND;
import static io.kelvin.format.Simd.DOUBLES;
import static io.kelvin.format.Simd.DOUBLE_LANES;
import static io.kelvin.format.Simd.HALF_INTS;
import static io.kelvin.format.Simd.INDEX_MASK;
import static io.kelvin.format.Simd.INTS;
import static io.kelvin.format.Simd.INT_LANES;
import static io.kelvin.format.Simd.LONGS;
import static io.kelvin.format.Surface.MAX_DEGREE;
import static jdk.incubator.vector.VectorOperators.I2L;
import static jdk.incubator.vector.VectorOperators.L2I;
import static jdk.incubator.vector.VectorOperators.LSHR;

import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.IntVector;
import jdk.incubator.vector.LongVector;

/**
 * Evaluates a {@link Surface} a page at a time, by Horner's rule: first in v for each power of u,
 * and then in u. The order of these operations is part of the format, and none is fused.
 */
final class SurfaceEvaluator {
  private static final int STRIP_LENGTH = 4 * DOUBLE_LANES;

  /** For each reading of a full page of points, twice its rank in the page. */
  private static final double[] DOUBLED_RANKS = listDoubledRanks(MAX_PAGE_LENGTH);

  /** By the power of v, and then by that of u, with zeros beyond the degree. */
  private final double[][] coefficients = new double[MAX_DEGREE + 1][MAX_DEGREE + 1];

  private final double[] rowCoefficients = new double[MAX_DEGREE + 1];
  private final double[] arguments = new double[OUTPUT_LENGTH];
  private final double[] predictions = new double[OUTPUT_LENGTH];
  private final int[] keys = new int[OUTPUT_LENGTH];
  private final int[] highKeys = new int[OUTPUT_LENGTH];
  private Surface.Domain domain = Surface.Domain.INTEGER;
  private ChunkShape shape = new ChunkShape(1, 1);
  private boolean isOfRank;
  private int degree;
  private int pageStart;

  void open(Surface surface, ChunkShape shape) {
    this.shape = shape;
    domain = surface.domain();
    isOfRank = surface.isOfRank();
    degree = surface.getDegree();
    pageStart = 0;
    for (int j = 0; j <= degree; j++) {
      long[] row = surface.coefficients()[j];
      for (int i = 0; i <= degree; i++) {
        coefficients[i][j] = i < row.length ? Math.scalb((double) row[i], surface.exponent()) : 0;
      }
    }
    for (int position = 0; position < shape.rowLength(); position++) {
      arguments[position] = Surface.normalizeIndex(position, shape.rowLength());
    }
  }

  /** Returns the polynomial's values for the next page, which has {@code length} readings. */
  double[] evaluatePage(int length) {
    if (isOfRank) {
      double[] ranks = length == MAX_PAGE_LENGTH ? DOUBLED_RANKS : listDoubledRanks(length);
      int count = shape.readingCount();
      normalizeRanks(ranks, length, 2 * pageStart + 1 - count, 1.0 / count, arguments);
      evaluateRow(coefficients[0], degree, arguments, length, predictions, 0);
    } else {
      int rowLength = shape.rowLength();
      for (int start = 0, row = pageStart / rowLength; start < length; start += rowLength, row++) {
        computeRowCoefficients(Surface.normalizeIndex(row, shape.getRowCount()));
        evaluateRow(rowCoefficients, degree, arguments, rowLength, predictions, start);
      }
    }
    pageStart += length;
    return predictions;
  }

  /** Adds the next page's predicted keys to its corrections, for {@link #getKeys}. */
  void addPredictions(int[] corrections, int[] highCorrections, int length) {
    evaluatePage(length);
    switch (domain) {
      case INTEGER -> addIntegers(predictions, corrections, length, keys);
      case FLOAT32 -> addFloatBits(predictions, corrections, length, keys);
      case FLOAT64 ->
          addDoubleBits(predictions, corrections, highCorrections, length, keys, highKeys);
    }
  }

  int[] getKeys() {
    return keys;
  }

  /** Returns the page's high keys, given those of its second plane. */
  int[] getHighKeys(int[] highCorrections) {
    return domain == Surface.Domain.FLOAT64 ? highKeys : highCorrections;
  }

  private void computeRowCoefficients(double v) {
    for (int j = 0; j <= degree; j++) {
      double sum = coefficients[degree - j][j];
      for (int i = degree - j - 1; i >= 0; i--) {
        sum = sum * v + coefficients[i][j];
      }
      rowCoefficients[j] = sum;
    }
  }

  /** Four vectors hide the latency of Horner's rule. Writes up to a strip past {@code count}. */
  private static void evaluateRow(
      double[] factors, int degree, double[] arguments, int count, double[] output, int start) {
    for (int index = 0; index < count; index += STRIP_LENGTH) {
      int i = index & INDEX_MASK;
      DoubleVector u0 = DoubleVector.fromArray(DOUBLES, arguments, i);
      DoubleVector u1 = DoubleVector.fromArray(DOUBLES, arguments, i + DOUBLE_LANES);
      DoubleVector u2 = DoubleVector.fromArray(DOUBLES, arguments, i + 2 * DOUBLE_LANES);
      DoubleVector u3 = DoubleVector.fromArray(DOUBLES, arguments, i + 3 * DOUBLE_LANES);
      DoubleVector sum0 = DoubleVector.zero(DOUBLES);
      DoubleVector sum1 = sum0;
      DoubleVector sum2 = sum0;
      DoubleVector sum3 = sum0;
      for (int power = degree; power > 0; power--) {
        DoubleVector factor = DoubleVector.broadcast(DOUBLES, factors[power]);
        sum0 = factor.add(sum0).mul(u0);
        sum1 = factor.add(sum1).mul(u1);
        sum2 = factor.add(sum2).mul(u2);
        sum3 = factor.add(sum3).mul(u3);
      }
      DoubleVector constant = DoubleVector.broadcast(DOUBLES, factors[0]);
      int target = (start + index) & INDEX_MASK;
      constant.add(sum0).intoArray(output, target);
      constant.add(sum1).intoArray(output, target + DOUBLE_LANES);
      constant.add(sum2).intoArray(output, target + 2 * DOUBLE_LANES);
      constant.add(sum3).intoArray(output, target + 3 * DOUBLE_LANES);
    }
  }

  private static void normalizeRanks(
      double[] doubledRanks, int count, double offset, double scale, double[] output) {
    for (int i = 0; i < count; i++) {
      output[i] = (doubledRanks[i] + offset) * scale;
    }
  }

  private static void addIntegers(double[] predictions, int[] corrections, int count, int[] keys) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      LongVector bits =
          DoubleVector.fromArray(DOUBLES, predictions, i).add(ROUNDING_ADDEND).reinterpretAsLongs();
      ((IntVector) bits.convertShape(L2I, HALF_INTS, 0)).intoArray(keys, i);
    }
    addKeys(corrections, count, keys);
  }

  private static void addKeys(int[] addends, int count, int[] keys) {
    for (int i = 0; i < count; i += INT_LANES) {
      IntVector.fromArray(INTS, keys, i)
          .add(IntVector.fromArray(INTS, addends, i))
          .intoArray(keys, i);
    }
  }

  private static void addFloatBits(double[] predictions, int[] corrections, int count, int[] keys) {
    for (int i = 0; i < count; i++) {
      keys[i] = Float.floatToRawIntBits((float) predictions[i]) + corrections[i];
    }
  }

  private static void addDoubleBits(
      double[] predictions, int[] lows, int[] highs, int count, int[] keys, int[] highKeys) {
    for (int i = 0; i < count; i += DOUBLE_LANES) {
      LongVector low =
          (LongVector) IntVector.fromArray(HALF_INTS, lows, i).convertShape(I2L, LONGS, 0);
      LongVector bits =
          DoubleVector.fromArray(DOUBLES, predictions, i).reinterpretAsLongs().add(low);
      ((IntVector) bits.convertShape(L2I, HALF_INTS, 0)).intoArray(keys, i);
      ((IntVector) bits.lanewise(LSHR, 32).convertShape(L2I, HALF_INTS, 0)).intoArray(highKeys, i);
    }
    addKeys(highs, count, highKeys);
  }

  private static double[] listDoubledRanks(int pageLength) {
    double[] ranks = new double[pageLength];
    for (int rank = 0; rank < pageLength; rank++) {
      ranks[PageTransposition.getIndex(rank, pageLength)] = 2 * rank;
    }
    return ranks;
  }
}
