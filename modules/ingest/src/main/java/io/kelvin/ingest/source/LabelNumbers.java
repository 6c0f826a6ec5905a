package io.kelvin.ingest.source;

import java.math.BigDecimal;
import java.math.MathContext;

/** The numbers in the labels of sources. The catalog stores their text, so it must not change. */
public final class LabelNumbers {
  /** A label has this many significant digits if they distinguish a file's components. */
  public static final int MIN_DIGIT_COUNT = 4;

  /** The significant digits that survive in a float32, to which exact values are compared. */
  public static final int EXACT_DIGIT_COUNT = 6;

  private LabelNumbers() {}

  public static BigDecimal roundValue(double value, int digitCount) {
    float single = (float) value;
    return BigDecimal.valueOf(Float.isFinite(single) ? single : value)
        .round(new MathContext(digitCount));
  }

  /** Like {@link #roundValue}, but an integer keeps all its digits. */
  public static BigDecimal roundFractionalValue(double value, int digitCount) {
    return value == Math.rint(value) ? BigDecimal.valueOf(value) : roundValue(value, digitCount);
  }

  /**
   * Multiplies {@code value} by {@code factor}, without the binary rounding error of the latter.
   */
  public static BigDecimal convertUnits(BigDecimal value, double factor) {
    return value.multiply(BigDecimal.valueOf(factor).round(MathContext.DECIMAL32));
  }

  public static String formatNumber(BigDecimal number) {
    return number.stripTrailingZeros().toPlainString();
  }
}
