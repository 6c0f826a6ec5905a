package io.kelvin.aggregate;

import io.kelvin.core.Batch;

/**
 * The function of an input that a {@link DoubleDoubleSum} adds. For every value, {@link #SQUARE}
 * and {@link #SQUARE_ERROR} together add exactly its square.
 */
enum SumTerm {
  VALUE,
  /** The square rounded to a double, or the exact square where a double cannot approximate it. */
  SQUARE,
  /** The rounding error of {@link #SQUARE}. */
  SQUARE_ERROR;

  /** Within these magnitudes, neither the square nor its error overflows or underflows. */
  private static final double MIN_MAGNITUDE = 0x1p-480;

  private static final double MAX_MAGNITUDE = 0x1p480;

  /** Returns a term per reading, NaN if missing. Terms beyond float64 go to {@code overflow}. */
  double[] computeTerms(Workspace workspace, int input, OverflowTable overflow) {
    Batch batch = workspace.getBatch();
    double[] values = batch.inputs[input];
    if (this == VALUE) {
      return values;
    }
    double[] terms = workspace.doubles;
    for (int index = 0; index < batch.count; index++) {
      double value = values[index];
      double square = value * value;
      terms[index] = this == SQUARE ? square : Math.fma(value, value, -square);
      double magnitude = Math.abs(value);
      if (magnitude > MAX_MAGNITUDE || (magnitude < MIN_MAGNITUDE && magnitude != 0)) {
        terms[index] = 0;
        if (this == SQUARE) {
          addExactSquare(overflow, batch.cells[index], value);
        }
      }
    }
    return terms;
  }

  private static void addExactSquare(OverflowTable overflow, int cell, double value) {
    long mantissa = ExactNumber.getMantissa(value);
    int exponent = 2 * ExactNumber.getUlpExponent(value);
    long low = mantissa * mantissa;
    // The low half is added as a signed number; its sign bit carries into the high half.
    long high = Math.multiplyHigh(mantissa, mantissa) + (low >>> (Long.SIZE - 1));
    overflow.addScaled(cell, low, exponent);
    overflow.addScaled(cell, high, exponent + Long.SIZE);
  }
}
