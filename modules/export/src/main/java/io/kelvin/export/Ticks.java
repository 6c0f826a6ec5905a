package io.kelvin.export;

import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.List;

/** Chooses and formats round values along an axis. */
final class Ticks {
  private static final int[] DECIMAL_FACTORS = {1, 2, 5, 10};
  private static final int[] DEGREE_STEPS = {10, 15, 30, 60, 90, 180, 360};
  private static final int MAX_PLAIN_LENGTH = 9;
  private static final BigDecimal HALF_TURN = BigDecimal.valueOf(180);

  private Ticks() {}

  /** Returns multiples of a round step in [min, max], with at most {@code maxGapCount} gaps. */
  static List<BigDecimal> chooseValues(double min, double max, int maxGapCount, boolean isDegrees) {
    double leastStep = max / Math.max(2, maxGapCount) - min / Math.max(2, maxGapCount);
    if (leastStep < Double.MIN_NORMAL) {
      return List.of(new BigDecimal(min, MathContext.DECIMAL32));
    }
    BigDecimal step = chooseStep(leastStep, isDegrees);
    List<BigDecimal> values = new ArrayList<>();
    BigDecimal value = BigDecimal.valueOf(min).divide(step, 0, RoundingMode.CEILING).multiply(step);
    for (; value.compareTo(BigDecimal.valueOf(max)) <= 0; value = value.add(step)) {
      values.add(value);
    }
    return values;
  }

  private static BigDecimal chooseStep(double leastStep, boolean isDegrees) {
    boolean usesDegreeSteps = isDegrees && leastStep > 5;
    int exponent = usesDegreeSteps ? 0 : (int) Math.floor(Math.log10(leastStep));
    BigDecimal step = BigDecimal.ONE;
    for (int factor : usesDegreeSteps ? DEGREE_STEPS : DECIMAL_FACTORS) {
      step = BigDecimal.valueOf(factor, -exponent);
      if (step.doubleValue() >= leastStep) {
        break;
      }
    }
    return step;
  }

  static String formatNumber(BigDecimal value) {
    BigDecimal stripped = value.stripTrailingZeros();
    String plain = stripped.toPlainString();
    return plain.length() <= MAX_PLAIN_LENGTH ? plain : stripped.toString();
  }

  static String formatLatitude(BigDecimal degrees) {
    return formatNumber(degrees.abs()) + "°" + getHemisphere(degrees, "S", "N");
  }

  static String formatLongitude(BigDecimal degrees) {
    BigDecimal wrapped = degrees;
    while (wrapped.compareTo(HALF_TURN) > 0) {
      wrapped = wrapped.subtract(HALF_TURN).subtract(HALF_TURN);
    }
    boolean isAntimeridian = wrapped.abs().compareTo(HALF_TURN) == 0;
    return formatNumber(wrapped.abs())
        + "°"
        + (isAntimeridian ? "" : getHemisphere(wrapped, "W", "E"));
  }

  private static String getHemisphere(BigDecimal degrees, String negative, String positive) {
    return degrees.signum() == 0 ? "" : degrees.signum() < 0 ? negative : positive;
  }
}
