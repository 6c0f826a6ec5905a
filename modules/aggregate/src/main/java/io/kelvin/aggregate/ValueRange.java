package io.kelvin.aggregate;

import io.kelvin.core.DatasetStats;
import io.kelvin.core.Expression;
import io.kelvin.core.VariableStats;
import java.util.ArrayList;
import java.util.List;

/**
 * What interval analysis proves about every value of an expression that is not missing.
 *
 * <p>Rounding is monotonic and keeps a multiple of a power of two such a multiple, so bounds that
 * are computed in float64 hold for results that are computed in float64.
 *
 * @param unitExponent every value is a multiple of 2 to this power
 * @param isFloat32 whether float32 represents every value exactly
 */
record ValueRange(double min, double max, int unitExponent, boolean isFloat32) {
  private static final ValueRange UNKNOWN =
      new ValueRange(-Double.MAX_VALUE, Double.MAX_VALUE, ExactNumber.LOWEST_EXPONENT, false);
  private static final ValueRange ZERO = new ValueRange(0, 0, Double.MAX_EXPONENT, true);
  private static final ValueRange BOOLEAN = new ValueRange(0, 1, 0, true);
  private static final ValueRange FRACTION =
      new ValueRange(0, 1, Float.MIN_EXPONENT - Float.PRECISION + 1, true);
  private static final ValueRange INTEGER = new ValueRange(-0x1p63, 0x1p63, 0, false);

  static ValueRange analyzeExpression(Expression expression, DatasetStats stats) {
    return switch (expression) {
      case Expression.Constant(double value) -> analyzeConstant(value);
      case Expression.Threshold _ -> UNKNOWN;
      case Expression.Overlap(var _, Expression factor) ->
          factor.equals(Expression.Constant.ONE)
              ? FRACTION
              : FRACTION.multiply(analyzeExpression(factor, stats));
      case Expression.Variable(String name) -> {
        VariableStats variable = name.equals(Expression.TIME) ? null : stats.variables().get(name);
        yield variable == null ? UNKNOWN : analyzeVariable(variable);
      }
      case Expression.Operation operation -> {
        List<ValueRange> operands = new ArrayList<>();
        for (Expression operand : operation.operands()) {
          operands.add(analyzeExpression(operand, stats));
        }
        yield analyzeOperation(operation, operands);
      }
    };
  }

  private static ValueRange analyzeConstant(double value) {
    if (Double.isNaN(value)) {
      return ZERO;
    }
    int unitExponent =
        ExactNumber.getUlpExponent(value)
            + Long.numberOfTrailingZeros(ExactNumber.getMantissa(value));
    return create(value, value, unitExponent, false);
  }

  private static ValueRange analyzeVariable(VariableStats variable) {
    return variable.min() > variable.max()
        ? ZERO
        : create(
            variable.min(), variable.max(), variable.lowestBitExponent(), variable.isFloat32());
  }

  private static ValueRange analyzeOperation(
      Expression.Operation operation, List<ValueRange> operands) {
    ValueRange first = operands.getFirst();
    ValueRange last = operands.getLast();
    return switch (operation.operator()) {
      case NEGATE -> first.negate();
      case ABS -> create(0, first.getMaxMagnitude(), first.unitExponent, first.isFloat32);
      case WRAP_LONGITUDE -> first.wrapLongitude();
      case ADD -> first.add(last);
      case SUBTRACT -> first.add(last.negate());
      case MULTIPLY -> first.multiply(last);
      case MIN, MAX -> first.union(last);
      case CONDITIONAL -> operands.get(1).union(last);
      case FLOOR, CEIL, ROUND ->
          create(Math.floor(first.min), Math.ceil(first.max), 0, first.isFloat32);
      case LESS, LESS_EQUAL, GREATER, GREATER_EQUAL, EQUAL, NOT_EQUAL, NOT, AND, OR, ISNAN ->
          BOOLEAN;
      case BIT_AND -> first.isBitMask() ? first.clearBits() : last.clearBits();
      case SHIFT_RIGHT -> first.clearBits();
      default -> UNKNOWN;
    };
  }

  private static ValueRange create(double min, double max, int unitExponent, boolean isFloat32) {
    if (min == 0 && max == 0) {
      return ZERO;
    }
    // A result that overflows is missing, so infinite bounds are clamped.
    ValueRange range =
        new ValueRange(
            Math.clamp(min, -Double.MAX_VALUE, Double.MAX_VALUE),
            Math.clamp(max, -Double.MAX_VALUE, Double.MAX_VALUE),
            Math.clamp(unitExponent, ExactNumber.LOWEST_EXPONENT, Double.MAX_EXPONENT),
            isFloat32);
    boolean fitsFloat32 =
        range.getMagnitudeBits() <= Float.PRECISION
            && range.unitExponent >= Float.MIN_EXPONENT
            && range.getMaxMagnitude() <= Float.MAX_VALUE;
    return fitsFloat32 ? new ValueRange(range.min, range.max, range.unitExponent, true) : range;
  }

  private ValueRange negate() {
    return create(-max, -min, unitExponent, isFloat32);
  }

  /** The subtraction of 360 from a number in [180, 360] is exact in any precision. */
  private ValueRange wrapLongitude() {
    if (max < 180) {
      return this;
    }
    int wrappedUnitExponent = getCommonUnitExponent(analyzeConstant(360));
    return max > 360 ? UNKNOWN : create(Math.min(min, -180), 180, wrappedUnitExponent, isFloat32);
  }

  private ValueRange add(ValueRange other) {
    return create(min + other.min, max + other.max, getCommonUnitExponent(other), false);
  }

  private ValueRange multiply(ValueRange other) {
    double magnitude = getMaxMagnitude() * other.getMaxMagnitude();
    double lowest = min >= 0 && other.min >= 0 ? 0 : -magnitude;
    return create(lowest, magnitude, unitExponent + other.unitExponent, false);
  }

  private ValueRange union(ValueRange other) {
    return create(
        Math.min(min, other.min),
        Math.max(max, other.max),
        getCommonUnitExponent(other),
        isFloat32 && other.isFloat32);
  }

  private int getCommonUnitExponent(ValueRange other) {
    return Math.min(unitExponent, other.unitExponent);
  }

  private boolean isBitMask() {
    return min >= 0 && max < 0x1p63;
  }

  /** Returns the range after an integer operation that cannot increase a non-negative operand. */
  private ValueRange clearBits() {
    return isBitMask() ? create(0, max, 0, false) : INTEGER;
  }

  private double getMaxMagnitude() {
    return Math.max(Math.abs(min), Math.abs(max));
  }

  /** Returns a number of bits that holds the magnitude of any value, in units. */
  int getMagnitudeBits() {
    return Math.max(0, Math.getExponent(getMaxMagnitude()) + 1 - unitExponent);
  }

  /** Returns a number of bits that holds the significand of any value. */
  int getPrecision() {
    return Math.min(getMagnitudeBits(), isFloat32 ? Float.PRECISION : Double.PRECISION);
  }

  int getByteCount() {
    return isFloat32 ? Float.BYTES : Double.BYTES;
  }

  /** Returns whether the analysis admits {@code value}, which may be missing. */
  boolean contains(double value) {
    return Double.isNaN(value)
        || value == 0
        || (value >= min
            && value <= max
            && analyzeConstant(value).unitExponent >= unitExponent
            && (!isFloat32 || (double) (float) value == value));
  }
}
