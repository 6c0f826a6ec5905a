package io.kelvin.aggregate;

import static io.kelvin.aggregate.Species.DOUBLES;
import static io.kelvin.aggregate.Species.DOUBLE_LANES;

import io.kelvin.core.Batch;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorOperators;

/**
 * The function of two inputs that a {@link DoubleDoubleSum} adds. For all values, {@link #PRODUCT}
 * and {@link #PRODUCT_ERROR} together add exactly their product.
 */
enum SumTerm {
  /** The first input, where the second is not missing. */
  VALUE,
  /** The product rounded to a double, or the exact product where a double cannot approximate it. */
  PRODUCT,
  /** The rounding error of {@link #PRODUCT}. */
  PRODUCT_ERROR;

  /** Within these magnitudes, neither a product nor its error overflows or underflows. */
  private static final double MIN_MAGNITUDE = 0x1p-960;

  private static final double MAX_MAGNITUDE = 0x1p960;

  /** Returns a term per reading, NaN if missing. Terms beyond float64 go to {@code overflow}. */
  double[] computeTerms(Workspace workspace, int input, int secondInput, OverflowTable overflow) {
    Batch batch = workspace.getBatch();
    double[] values = batch.getValues(input);
    if (this == VALUE && input == secondInput) {
      return values;
    }
    double[] factors = batch.getValues(secondInput);
    double[] terms = workspace.doubles;
    if (this == VALUE) {
      selectValues(values, factors, batch.count, terms);
    } else if (computeProducts(values, factors, batch.count, terms)) {
      for (int index = 0; index < batch.count; index++) {
        double magnitude = Math.abs(values[index] * factors[index]);
        if (magnitude > MAX_MAGNITUDE || magnitude < MIN_MAGNITUDE) {
          terms[index] = 0;
          if (this == PRODUCT) {
            addExactProduct(overflow, workspace.getCells()[index], values[index], factors[index]);
          }
        }
      }
    }
    return terms;
  }

  private static void selectValues(double[] values, double[] factors, int length, double[] terms) {
    for (int index = 0; index < length; index++) {
      // A factor is finite or NaN.
      terms[index] = values[index] + factors[index] * 0;
    }
  }

  /**
   * Returns true if a product, or one of the padding after the values, has an extreme magnitude.
   */
  private boolean computeProducts(double[] values, double[] factors, int length, double[] terms) {
    boolean hasExtreme = false;
    for (int index = 0; index < length; index += DOUBLE_LANES) {
      DoubleVector value = DoubleVector.fromArray(DOUBLES, values, index);
      DoubleVector factor = DoubleVector.fromArray(DOUBLES, factors, index);
      DoubleVector product = value.mul(factor);
      if (this == PRODUCT) {
        product.intoArray(terms, index);
      } else {
        value.fma(factor, product.neg()).intoArray(terms, index);
      }
      DoubleVector magnitude = product.abs();
      hasExtreme |=
          magnitude
              .lt(MIN_MAGNITUDE)
              .andNot(value.eq(0).or(factor.eq(0)))
              .or(magnitude.compare(VectorOperators.GT, MAX_MAGNITUDE))
              .anyTrue();
    }
    return hasExtreme;
  }

  private static void addExactProduct(
      OverflowTable overflow, int cell, double value, double factor) {
    long valueMantissa = ExactNumber.getMantissa(value);
    long factorMantissa = ExactNumber.getMantissa(factor);
    int exponent = ExactNumber.getUlpExponent(value) + ExactNumber.getUlpExponent(factor);
    long low = valueMantissa * factorMantissa;
    // The low half is added as a signed number; its sign bit carries into the high half.
    long high = Math.multiplyHigh(valueMantissa, factorMantissa) + (low >>> (Long.SIZE - 1));
    overflow.addScaled(cell, low, exponent);
    overflow.addScaled(cell, high, exponent + Long.SIZE);
  }
}
