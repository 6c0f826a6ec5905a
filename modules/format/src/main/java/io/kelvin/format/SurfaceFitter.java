package io.kelvin.format;

import static io.kelvin.format.Surface.MAX_DEGREE;

import io.kelvin.format.DenseColumnEncoder.Input;
import io.kelvin.format.Surface.Domain;
import java.util.Arrays;

/**
 * Fits a {@link Surface} to a column chunk without missing values, by least squares. On evenly
 * spaced arguments the Gram polynomials are orthonormal, so the fit is a projection.
 */
final class SurfaceFitter {
  private static final int TERM_COUNT = MAX_DEGREE + 1;

  /** The coefficients have this many more fraction bits than the keys. */
  private static final int GUARD_BITS = 8;

  private static final double COEFFICIENT_BITS = 18;

  /** The price of each degree's decoding time. */
  private static final double BITS_PER_VALUE_AND_DEGREE = 0.004;

  private final SurfaceEvaluator evaluator = new SurfaceEvaluator();
  private final double[] values;
  private final double[] errors;
  private final int[] zeros = new int[ColumnDecoder.OUTPUT_LENGTH];

  SurfaceFitter(int capacity) {
    values = new double[capacity];
    errors = new double[capacity];
  }

  /** Fits a surface to the keys of {@code column}, and writes their corrections. */
  Surface fitSurface(Input column, int[] lows, int[] highs) {
    ChunkShape shape = column.shape();
    Domain domain =
        switch (column.type()) {
          case FLOAT32 -> Domain.FLOAT32;
          case FLOAT64 -> Domain.FLOAT64;
          default -> Domain.INTEGER;
        };
    int count = shape.readingCount();
    double resolution = loadValues(column, domain, count);
    int exponent =
        Math.clamp(Math.getExponent(resolution) - GUARD_BITS, Byte.MIN_VALUE, Byte.MAX_VALUE);
    Fit fit = new Fit(domain, shape, exponent);
    for (int i = 0; i < count; i++) {
      errors[i] = values[i] - values[0];
    }
    fit.addProjection();
    // A second pass removes the rounding errors of the first, and measures the noise.
    double variance = computeErrors(fit.createSurface(MAX_DEGREE), shape) / count;
    fit.addProjection();
    Surface surface =
        fit.createSurface(fit.chooseDegree(Math.max(variance, resolution * resolution / 12)));
    computeCorrections(surface, column, shape, lows, highs);
    return surface;
  }

  /** Returns the distance between adjacent keys at the greatest magnitude. */
  private double loadValues(Input column, Domain domain, int count) {
    int[] keys = column.keys();
    if (domain == Domain.INTEGER) {
      for (int i = 0; i < count; i++) {
        // The difference is continuous where the low half of a 64-bit value wraps.
        values[i] = (double) (keys[i] - keys[0]) + keys[0];
      }
      return 1;
    }
    double magnitude = 0;
    for (int i = 0; i < count; i++) {
      values[i] =
          domain == Domain.FLOAT32
              ? Float.intBitsToFloat(keys[i])
              : Double.longBitsToDouble(
                  (long) column.highKeys()[i] << Integer.SIZE | Integer.toUnsignedLong(keys[i]));
      magnitude = Math.abs(values[i]) > magnitude ? Math.abs(values[i]) : magnitude;
    }
    return domain == Domain.FLOAT32 ? Math.ulp((float) magnitude) : Math.ulp(magnitude);
  }

  /** Fills {@link #errors}, and returns the sum of their squares. */
  private double computeErrors(Surface surface, ChunkShape shape) {
    evaluator.open(surface, shape);
    double sum = 0;
    for (int start = 0; start < shape.readingCount(); start += shape.getPageLength()) {
      int length = Math.min(shape.getPageLength(), shape.readingCount() - start);
      double[] predictions = evaluator.evaluatePage(length);
      for (int i = 0; i < length; i++) {
        double error = values[start + i] - predictions[i];
        errors[start + i] = error;
        sum += error * error;
      }
    }
    return sum;
  }

  private void computeCorrections(
      Surface surface, Input column, ChunkShape shape, int[] lows, int[] highs) {
    evaluator.open(surface, shape);
    for (int start = 0; start < shape.readingCount(); start += shape.getPageLength()) {
      int length = Math.min(shape.getPageLength(), shape.readingCount() - start);
      evaluator.addPredictions(zeros, zeros, length);
      int[] predictedLows = evaluator.getKeys();
      int[] predictedHighs = evaluator.getHighKeys(zeros);
      long carryMask = surface.domain() == Domain.FLOAT64 ? -1 : 0;
      for (int i = 0; i < length; i++) {
        int low = column.keys()[start + i] - predictedLows[i];
        long carry = (Integer.toUnsignedLong(predictedLows[i]) + low) >> Integer.SIZE;
        lows[start + i] = low;
        highs[start + i] =
            column.highKeys()[start + i] - predictedHighs[i] - (int) (carry & carryMask);
      }
    }
  }

  /** Returns, by degree and power, the orthonormal polynomials on {@code count} arguments. */
  private static double[][] createBasis(int count) {
    double[][] basis = new double[TERM_COUNT][TERM_COUNT];
    basis[0][0] = 1 / Math.sqrt(count);
    double previousNorm = 0;
    for (int k = 1; k < Math.min(TERM_COUNT, count); k++) {
      double share = (double) k / count;
      double norm = k * Math.sqrt((1 - share * share) / (4.0 * k * k - 1));
      for (int power = 0; power <= k; power++) {
        double shifted = power == 0 ? 0 : basis[k - 1][power - 1];
        basis[k][power] = (shifted - (k == 1 ? 0 : previousNorm * basis[k - 2][power])) / norm;
      }
      previousNorm = norm;
    }
    return basis;
  }

  /** Points form one row here, in the order of their ranks. */
  private final class Fit {
    private final Domain domain;
    private final int exponent;
    private final boolean isOfRank;
    private final int rowLength;
    private final int rowCount;
    private final double[][] columnBasis;
    private final double[][] rowBasis;

    /** By the degrees in u and v, the weights of the products of the basis polynomials. */
    private final double[][] weights = new double[TERM_COUNT][TERM_COUNT];

    Fit(Domain domain, ChunkShape shape, int exponent) {
      this.domain = domain;
      this.exponent = exponent;
      isOfRank = shape.rowLength() == Chunk.Points.ROW_LENGTH;
      rowLength = isOfRank ? shape.readingCount() : shape.rowLength();
      rowCount = shape.readingCount() / rowLength;
      columnBasis = createBasis(rowLength);
      rowBasis = createBasis(rowCount);
    }

    /** Adds the projection of {@link #errors} to the weights. */
    void addProjection() {
      double[] moments = new double[TERM_COUNT];
      double[] rowWeights = new double[TERM_COUNT];
      for (int row = 0; row < rowCount; row++) {
        computeMoments(row, moments);
        double v = Surface.normalizeIndex(row, rowCount);
        for (int i = 0; i < TERM_COUNT; i++) {
          rowWeights[i] = 0;
          for (int power = i; power >= 0; power--) {
            rowWeights[i] = rowWeights[i] * v + rowBasis[i][power];
          }
        }
        for (int j = 0; j < TERM_COUNT; j++) {
          double product = 0;
          for (int power = 0; power <= j; power++) {
            product += columnBasis[j][power] * moments[power];
          }
          for (int i = 0; i + j < TERM_COUNT; i++) {
            weights[j][i] += product * rowWeights[i];
          }
        }
      }
    }

    /** Writes the sums of a row's errors times each power of u. */
    private void computeMoments(int row, double[] moments) {
      Arrays.fill(moments, 0);
      for (int position = 0; position < rowLength; position++) {
        double u = Surface.normalizeIndex(position, rowLength);
        double term =
            errors[
                isOfRank
                    ? PageTransposition.getIndex(position, rowLength)
                    : row * rowLength + position];
        for (int power = 0; power < TERM_COUNT; power++) {
          moments[power] += term;
          term *= u;
        }
      }
    }

    /** Returns the degree with the least estimated length, for Gaussian noise. */
    int chooseDegree(double variance) {
      int bestDegree = MAX_DEGREE;
      double addedBits = 0;
      double leastBits = 0;
      for (int degree = MAX_DEGREE; degree > 0; degree--) {
        addedBits -= BITS_PER_VALUE_AND_DEGREE * rowLength * rowCount;
        for (int j = isOfRank ? degree : 0; j <= degree; j++) {
          double weight = weights[j][degree - j];
          addedBits += weight * weight / variance / Math.log(4) - COEFFICIENT_BITS;
        }
        if (addedBits < leastBits) {
          leastBits = addedBits;
          bestDegree = degree - 1;
        }
      }
      return bestDegree;
    }

    Surface createSurface(int degree) {
      long[][] coefficients = Surface.createCoefficients(degree, isOfRank);
      for (int uPower = 0; uPower <= degree; uPower++) {
        for (int vPower = 0; vPower < coefficients[uPower].length; vPower++) {
          double sum = 0;
          for (int j = uPower; j <= degree; j++) {
            for (int i = vPower; i + j <= degree; i++) {
              sum += weights[j][i] * columnBasis[j][uPower] * rowBasis[i][vPower];
            }
          }
          sum += uPower + vPower == 0 ? values[0] : 0;
          coefficients[uPower][vPower] = Math.round(Math.scalb(sum, -exponent));
        }
      }
      return new Surface(domain, isOfRank, exponent, coefficients);
    }
  }
}
